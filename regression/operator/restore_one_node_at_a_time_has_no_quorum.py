"""Trigger: all nodes have lost their disks, and wait on empty ones. Every node is restored from a copy that was
taken while all were stopped. The operator stops, restores and starts one node after the other.
Expected: the volume serves the content of the backup.
Actual: the first restored node makes the two empty ones start a new disk generation. They then take their restored disks for old
copies and discard every replica, so no shard has a quorum. The control stops all nodes before it restores the first.
"""

import json
import time

from devcluster import DevCluster, PromiseBroken, run_script

REGIONS = ["east", "west", "europe"]
CONTENT = "saved data"
RECOVERY_TIMEOUT = 45


def check(is_control: bool) -> None:
    with DevCluster("--shards", "4") as cluster:
        (cluster.east / "file").write_text(CONTENT)
        for region in REGIONS:
            cluster.inject_fault("stop", f"{region}-0")
        cluster.inject_fault("stop", "all")
        cluster.inject_fault("snapshot", "all")
        cluster.inject_fault("wipe", "all")
        for region in REGIONS:
            cluster.inject_fault("start", region)
        time.sleep(3)

        if is_control:
            cluster.inject_fault("stop", "all")
        for region in REGIONS:
            cluster.inject_fault("restore", f"{region}-node-0")
            cluster.inject_fault("start", region)
            time.sleep(5)

        status = json.loads(cluster.run_kivo("status", "--json", "--wait-healthy", f"{RECOVERY_TIMEOUT}s", check=False).stdout)
        if not status["healthy"]:
            raft_problems = [problem for problem in status["problems"] if any(word in problem for word in ("leader", "snapshot", "waiting"))]
            raise PromiseBroken("a healthy restored volume", f"{raft_problems} after {RECOVERY_TIMEOUT} s")
        cluster.inject_fault("start", "east-0")
        if (content := (cluster.east / "file").read_text()) != CONTENT:
            raise PromiseBroken(repr(CONTENT), repr(content))


run_script(check)
