"""Trigger: a node is added to west after a backup. Files are emptied by mistake, and all nodes are stopped at once. europe-node-0 and west-node-0 are restored.
east-node-0 and the added node start unrestored, as after a reboot of their hosts, and have a quorum of some shards. The restored nodes start too.
The operator then notices that east was missed, and wipes it.
Expected: every chunk of the backup has three copies.
Actual: east-node-0 has those shards in both histories, so the restored stores accept its deletions. The control starts no unrestored node.
"""

import json
import os
import time
from concurrent.futures import ThreadPoolExecutor

from devcluster import DevCluster, PromiseBroken, run_script
from ports import reserve_address
from restore_procedure import ClusterRestore

RESTORED_NODES = ("europe-node-0", "west-node-0")
UNRESTORED_NODES = ("east-node-0", "west-node-1")
FILE_COUNT = 64


def check(is_control: bool) -> None:
    with DevCluster("--shards", "8") as cluster:

        def inject_in_each(action: str, targets: tuple[str, ...]) -> None:
            for target in targets:
                cluster.inject_fault(action, target)

        pool, content = ThreadPoolExecutor(FILE_COUNT), os.urandom(20_000)
        paths = [cluster.east / str(index) / "file" for index in range(FILE_COUNT)]
        list(pool.map(lambda path: (path.parent.mkdir(), path.write_bytes(content)), paths))
        # Version 1 of the cluster map would list the added node after the restore.
        cluster.run_kivo("node", "out-timeout", "10m")
        cluster.run_kivo("status", "--wait-healthy", "60s")
        for action in ("stop", "snapshot", "start"):
            cluster.inject_fault(action, "all")
        cluster.run_kivo("status", "--wait-healthy", "60s")
        cluster.run_kivo("node", "add", "west", reserve_address())
        cluster.inject_fault("start", "all")
        time.sleep(12)
        cluster.run_kivo("status", "--wait-healthy", "60s")

        list(pool.map(lambda path: os.truncate(path, 0), paths))
        cluster.inject_fault("kill", "all")
        inject_in_each("stop", ("east-0", "west-0", "europe-0"))
        restore = ClusterRestore(cluster)
        restore.restore_nodes(RESTORED_NODES)
        if is_control:
            inject_in_each("start", RESTORED_NODES)
        else:
            cluster.inject_fault("start", "all")
        time.sleep(20)
        inject_in_each("kill", UNRESTORED_NODES)
        restore.wipe_nodes(UNRESTORED_NODES[:1])
        cluster.inject_fault("start", UNRESTORED_NODES[0])
        cluster.run_kivo("status", "--wait-healthy", "30s", check=False)
        report = json.loads(cluster.run_kivo("fsck", "--json", check=False).stdout)
        if report["region_copy_counts"] != [FILE_COUNT] * 3:
            raise PromiseBroken(f"{FILE_COUNT} chunks in each region", str(report["region_copy_counts"]))


run_script(check)
