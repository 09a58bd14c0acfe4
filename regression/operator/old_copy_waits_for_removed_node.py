"""Trigger: a node starts on a copy of its disk. Since that copy, another region's node was replaced (`kivo node add`, `kivo node remove`).
Both other regions are up and healthy. The copy has a stored cluster map, as after any earlier change of the map.
Expected (runbook): "the node detects the old disk and rebuilds its metadata".
Actual: it waits indefinitely for an answer of the removed node, because it adopts no cluster map before its conflict is decided.
The control replaces no node.
"""

import json
import time

from devcluster import DevCluster, PromiseBroken, run_script
from ports import reserve_address

REBUILD_TIMEOUT = 30


def check(is_control: bool) -> None:
    with DevCluster("--shards", "4", "--mounts-per-region", "0") as cluster:
        cluster.run_kivo("node", "out-timeout", "10m")
        time.sleep(1)
        cluster.inject_fault("snapshot", "east-node-0")
        time.sleep(3)
        if not is_control:
            cluster.run_kivo("node", "add", "europe", reserve_address())
            cluster.inject_fault("start", "europe-node-1")
            cluster.run_kivo("node", "remove", "europe-node-0")
        cluster.run_kivo("status", "--wait-healthy", "60s")

        cluster.inject_fault("restore", "east-node-0")
        cluster.inject_fault("start", "east-node-0")
        status = json.loads(cluster.run_kivo("status", "--json", "--wait-healthy", f"{REBUILD_TIMEOUT}s", check=False).stdout)
        if not status["healthy"]:
            raise PromiseBroken("a healthy volume", f"{status['problems'][:2]} after {REBUILD_TIMEOUT} s")


run_script(check)
