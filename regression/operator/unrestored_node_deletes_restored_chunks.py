"""Trigger: a node is added to west after the disks were copied. Files are emptied by mistake, and all nodes are stopped at once.
europe-node-0 and west-node-0 start on their copies. east-node-0 and the added node start on their current disks, and have a quorum of some shards.
Expected: once the two rolled-back nodes run alone, both have every chunk of the copies.
Actual: east-node-0 has those shards in both histories, so the rolled-back stores accept its deletions. The control starts no other node.
"""

import json
import os
import time
from concurrent.futures import ThreadPoolExecutor

from devcluster import DevCluster, PromiseBroken, run_script
from disk_rollback import FILE_SIZE, accept_rollback, add_nodes, copy_disks

RESTORED_NODES = ("europe-node-0", "west-node-0")
UNRESTORED_NODES = ("east-node-0", "west-node-1")
FILE_COUNT = 64


def check(is_control: bool) -> None:
    with DevCluster("--shards", "8") as cluster:
        pool, content = ThreadPoolExecutor(FILE_COUNT), os.urandom(FILE_SIZE)
        paths = [cluster.east / str(index) / "file" for index in range(FILE_COUNT)]
        list(pool.map(lambda path: (path.parent.mkdir(), path.write_bytes(content)), paths))
        # Version 1 of the cluster map would list the added node after the rollback.
        cluster.run_kivo("node", "out-timeout", "10m")
        cluster.run_kivo("status", "--wait-healthy", "60s")
        copy_disks(cluster)
        add_nodes(cluster, "west")

        list(pool.map(lambda path: os.truncate(path, 0), paths))
        cluster.inject_fault("kill", "all")
        for mount in ("east-0", "west-0", "europe-0"):
            cluster.inject_fault("stop", mount)
        for node in RESTORED_NODES:
            cluster.inject_fault("restore", node)
        for node in RESTORED_NODES + (() if is_control else UNRESTORED_NODES):
            cluster.inject_fault("start", node)
        time.sleep(20)  # The collection of the emptied files begins meanwhile.
        accept_rollback(cluster, RESTORED_NODES)
        counts = json.loads(cluster.run_kivo("fsck", "--json", check=False).stdout)["region_copy_counts"]
        if counts[1:] != [FILE_COUNT] * 2:
            raise PromiseBroken(f"{FILE_COUNT} chunks in west and europe", str(counts))


run_script(check)
