"""Trigger: a node is added to each region after a backup. east-node-0 and west-node-0 are restored and run. europe-node-0 starts unrestored and
"rebuilds by itself" (runbook, "No quorum"). The volume is healthy and takes a save. Then the added nodes start again, as after a reboot of their hosts.
Expected: "A node that was added after the backup is ignored", and the saved file stays readable.
The control wipes europe-node-0 before its start. Without --west-up, west-node-0 is stopped while the added nodes start.
With --changed-map, the backup has version 2 of the cluster map, which does not list the added nodes.
"""

import json
import os
import socket
import sys
import time

from devcluster import DevCluster, PromiseBroken, run_script

REGIONS = ("east", "west", "europe")
DISCARD_MESSAGE = "the data directory was wiped or rolled back"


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
        if not wait_until_healthy(cluster, 6):
            # See unrestored_node_waits_for_added_nodes.py.
            for action in ("stop", "start"):
                cluster.inject_fault(action, "europe-node-0")
        if not wait_until_healthy(cluster, 40):
            raise RuntimeError("the restored volume is not healthy after 40 s")
        content = os.urandom(10_000).hex()
        (cluster.east / "after-restore").write_text(content)

        if "--west-up" not in sys.argv:
            cluster.inject_fault("stop", "west-node-0")
            time.sleep(3)
        inject_in_regions("start", "node-1")
        time.sleep(15)
        cluster.inject_fault("start", "all")
        time.sleep(5)
        deadline = time.monotonic() + 30
        while (result := cluster.run_command("timeout", "-s", "KILL", "15", "cat", cluster.west / "after-restore", check=False)).returncode and time.monotonic() < deadline:
            time.sleep(1)
        discarding_nodes = [f"{region}-node-0" for region in REGIONS[:2] if DISCARD_MESSAGE in (cluster.directory / f"logs/{region}-node-0.log").read_text()]
        print(*json.loads(cluster.run_kivo("status", "--json", check=False).stdout)["problems"], sep="\n")
        if result.stdout != content or discarding_nodes:
            outcome = "succeeds" if result.stdout == content else f"fails with status {result.returncode} {result.stderr[-30:]!r}"
            raise PromiseBroken("the added nodes to be ignored", f"discarded replicas on {discarding_nodes}, and a read that {outcome}")


run_script(check)
