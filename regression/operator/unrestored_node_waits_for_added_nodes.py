"""Trigger: a node is added to each region after a backup. east-node-0 and west-node-0 are restored and take a save. Then europe-node-0 starts unrestored.
Expected: "it rebuilds by itself ... if the other two were already running" (runbook, "No quorum").
Actual: it waits for the stopped, added nodes to confirm its disk, until it is restarted. The control wipes it before its start.
With --changed-map, the backup has version 2 of the cluster map, which does not list the added nodes.
"""

import json
import os
import socket
import sys
import time

from devcluster import DevCluster, PromiseBroken, run_script

REGIONS = ("east", "west", "europe")


def find_free_port() -> int:
    with socket.create_server(("127.0.0.1", 0)) as listener:
        return listener.getsockname()[1]


def wait_until_healthy(cluster: DevCluster, timeout_seconds: float) -> bool:
    """Polls in new processes, because `status --wait-healthy` keeps the highest map version that any node has shown."""
    deadline = time.monotonic() + timeout_seconds
    while time.monotonic() < deadline:
        if cluster.run_kivo("status", "--wait-healthy", "4s", check=False).returncode == 0:
            return True
    return False


def check(is_control: bool) -> None:
    with DevCluster("--shards", "4") as cluster:

        def inject_in_regions(action: str, suffix: str, regions: tuple[str, ...] = REGIONS) -> None:
            for region in regions:
                cluster.inject_fault(action, f"{region}-{suffix}")

        (cluster.east / "before-backup").write_bytes(os.urandom(20_000))
        if "--changed-map" in sys.argv:
            cluster.run_kivo("node", "out-timeout", "10m")
        for action in ("stop", "snapshot", "start"):
            cluster.inject_fault(action, "all")
        cluster.run_kivo("status", "--wait-healthy", "60s")
        for region in REGIONS:
            cluster.run_kivo("node", "add", region, f"127.0.0.1:{find_free_port()}")
        cluster.inject_fault("start", "all")
        time.sleep(12)
        cluster.run_kivo("status", "--wait-healthy", "60s")

        inject_in_regions("stop", "0")
        cluster.inject_fault("kill", "all")
        for action in ("restore", "start"):
            inject_in_regions(action, "node-0", REGIONS[:2])
        inject_in_regions("start", "0", REGIONS[:2])
        (cluster.east / "two-regions").write_text("saved\n")
        if is_control:
            cluster.inject_fault("wipe", "europe-node-0")
        cluster.inject_fault("start", "europe-node-0")
        if not wait_until_healthy(cluster, 40):
            result = cluster.run_kivo("status", "--json", check=False)
            raise PromiseBroken("a rebuilt node", str([problem for problem in json.loads(result.stdout)["problems"] if "europe-node-0" in problem]))


run_script(check)
