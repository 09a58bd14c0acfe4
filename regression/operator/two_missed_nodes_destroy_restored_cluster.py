"""Trigger: two nodes per region. west-node-1 and europe-node-0 are switched off while the other four are restored and take saves. Then those two start,
and are wiped later.
Expected: the running nodes keep their metadata.
Actual: running, restored nodes discard every replica. The control restores those two before they start.
"""

import json
import time

from devcluster import DevCluster, PromiseBroken, run_script
from restore_procedure import ClusterRestore

MISSED_NODES = ("west-node-1", "europe-node-0")
RESTORED_NODES = ("east-node-0", "east-node-1", "west-node-0", "europe-node-1")
DISCARD_MESSAGE = "the data directory was wiped or rolled back"


def check(is_control: bool) -> None:
    with DevCluster("--shards", "4", "--nodes-per-region", "2") as cluster:
        for action in ("stop", "snapshot", "start"):
            cluster.inject_fault(action, "all")
        cluster.run_kivo("status", "--wait-healthy", "60s")
        time.sleep(5)
        for name in ("east-0", "west-0", "europe-0"):
            cluster.inject_fault("stop", name)
        cluster.inject_fault("kill", "all")
        restore = ClusterRestore(cluster)
        restore.restore_nodes(RESTORED_NODES)
        for name in RESTORED_NODES:
            cluster.inject_fault("start", name)
        cluster.inject_fault("start", "east-0")
        paths = [cluster.east / str(index) / "file" for index in range(16)]
        for path in paths:
            path.parent.mkdir()
            path.write_text("saved\n")
        cluster.inject_fault("stop", "east-0")

        if is_control:
            restore.restore_nodes(MISSED_NODES)
        else:
            cluster.inject_fault("start", "all")
            time.sleep(10)
            restore.wipe_nodes(MISSED_NODES)
        cluster.inject_fault("start", "all")
        status = json.loads(cluster.run_kivo("status", "--json", "--wait-healthy", "30s", check=False).stdout)
        print(*status["problems"], sep="\n")
        discarding_nodes = [name for name in RESTORED_NODES if DISCARD_MESSAGE in (cluster.directory / f"logs/{name}.log").read_text()]
        if discarding_nodes or not status["healthy"]:
            raise PromiseBroken("a healthy volume with the restored replicas", f"healthy={status['healthy']}, and discarded replicas on {discarding_nodes}")
        cluster.inject_fault("start", "east-0")
        if (output := cluster.run_command("cat", *paths, check=False).stdout) != "saved\n" * len(paths):
            raise PromiseBroken(f"{len(paths)} files", str(output.count("saved")))


run_script(check)
