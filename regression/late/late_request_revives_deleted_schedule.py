"""Trigger: the first node of cluster.yaml, which does not lead the control log, is cut off from the other nodes for 4 s.
Just then the operator sets a schedule, and afterwards deletes it to keep its snapshots, as the runbook says. Both commands succeed.
A deleted schedule takes no snapshot, and leaves those that it has.
Expected: after the partition there is no schedule, and its snapshots remain.
Actual: the first command's unanswered request to that node is applied after the partition. The schedule runs again, and deletes the snapshots.
With --control there is no partition.
"""

import json
import time

from devcluster import DevCluster, PromiseBroken, run_script
from polling import poll_until, wait_until

# The request must reach the node in the 350 ms before that detects the partition.
ATTEMPT_COUNT = 6
SET_SCHEDULE = ("snapshot", "schedule", "set", "periodic", "--every", "10s", "--keep", "1")


def list_snapshots(cluster: DevCluster) -> set[str]:
    return {row["name"] for row in json.loads(cluster.run_kivo("snapshot", "list", "--json").stdout) if row["state"] == "ready"}


def check(is_control: bool) -> None:
    with DevCluster("--shards", "4", "--mounts-per-region", "0", "--rtt", "east-west=30ms,west-europe=40ms,east-europe=80ms") as cluster:
        wait_until(lambda: "west (hub)" in cluster.run_kivo("status").stdout, "west is the hub", interval=1)
        cluster.run_kivo(*SET_SCHEDULE)
        wait_until(lambda: list_snapshots(cluster), "the schedule has a snapshot")
        for _ in range(ATTEMPT_COUNT):
            cluster.run_kivo("status", "--wait-healthy", "60s")
            time.sleep(3)  # The links to east count as working again.
            if not is_control:
                cluster.inject_fault("partition", "east-node-0")
            cluster.run_kivo(*SET_SCHEDULE)
            cluster.run_kivo("snapshot", "schedule", "delete", "periodic")
            kept_names = list_snapshots(cluster)
            cluster.inject_fault("heal", "all")
            time.sleep(3)  # The delayed messages arrive.
            if schedules := json.loads(cluster.run_kivo("snapshot", "schedule", "list", "--json").stdout):
                deleted_names = poll_until(lambda: kept_names - list_snapshots(cluster), timeout=25, interval=1)
                raise PromiseBroken("no schedule", f"schedule {schedules[0]['name']!r}, which has deleted {sorted(deleted_names)}")


run_script(check)
