"""Trigger: europe-node-0 misses a restore, and at first reaches only west-node-0. That node is cut off while europe-node-0 is wiped
and rebuilt. west-node-0 then reaches the others before it reaches europe-node-0.
Expected: the running nodes keep their metadata, and the volume is healthy. The control restores europe-node-0 too.
"""

import json
import time

from devcluster import DevCluster, PromiseBroken, run_script
from restore_procedure import ClusterRestore

MISSED_NODE, VICTIM = "europe-node-0", "west-node-0"
OTHER_NODES = ("east-node-0", "east-node-1", "west-node-1", "europe-node-1")
DISCARD_MESSAGE = "the data directory was wiped or rolled back"


def check(is_control: bool) -> None:
    with DevCluster("--shards", "4", "--nodes-per-region", "2", "--mounts-per-region", "0") as cluster:

        def inject_faults(action: str, *names: str) -> None:
            for name in names:
                cluster.inject_fault(action, name)

        for action in ("stop", "snapshot", "start"):
            cluster.inject_fault(action, "all")
        cluster.run_kivo("status", "--wait-healthy", "60s")
        time.sleep(2)
        cluster.inject_fault("kill", "all")
        restore = ClusterRestore(cluster)
        restore.restore_nodes([VICTIM, *OTHER_NODES, *([MISSED_NODE] if is_control else [])])
        inject_faults("start", VICTIM, *OTHER_NODES)
        time.sleep(5)
        inject_faults("partition", *OTHER_NODES)
        inject_faults("start", MISSED_NODE)
        time.sleep(3)
        inject_faults("partition", VICTIM)
        time.sleep(2)
        if not is_control:
            restore.wipe_nodes([MISSED_NODE])
            inject_faults("start", MISSED_NODE)
        inject_faults("heal", *OTHER_NODES)
        time.sleep(7)
        inject_faults("pause", MISSED_NODE)
        inject_faults("heal", VICTIM)
        time.sleep(6)
        inject_faults("resume", MISSED_NODE)
        status = json.loads(cluster.run_kivo("status", "--json", "--wait-healthy", "20s", check=False).stdout)
        print(*status["problems"], sep="\n")
        logs = {name: (cluster.directory / f"logs/{name}.log").read_text() for name in (VICTIM, MISSED_NODE, *OTHER_NODES)}
        print(*sorted(line for log in logs.values() for line in log.splitlines() if "data directory" in line or "abandoning" in line), sep="\n")
        discarding_nodes = [name for name in (VICTIM, *OTHER_NODES) if DISCARD_MESSAGE in logs[name]]
        if discarding_nodes or not status["healthy"]:
            raise PromiseBroken("a healthy volume with the restored replicas", f"healthy={status['healthy']}, and discarded replicas on {discarding_nodes}")


run_script(check)
