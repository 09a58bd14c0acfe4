"""Trigger: a node is added to each region after a backup. east-node-0 and west-node-0 are restored and run. europe-node-0 starts unrestored, and
is then wiped. The volume is healthy and takes a save. Then the added nodes start again, as after a reboot of their hosts.
Expected: a node that missed the restore is ignored, and the saved file stays readable.
The control wipes europe-node-0 before its start. Without --west-up, west-node-0 is stopped while the added nodes start.
With --changed-map, the backup has version 2 of the cluster map, which does not list the added nodes.
"""

import json
import os
import sys
import time

from devcluster import DevCluster, PromiseBroken, run_script
from ports import reserve_address
from restore_procedure import ClusterRestore

REGIONS = ("east", "west", "europe")
DISCARD_MESSAGE = "the data directory was wiped or rolled back"


def wait_until_healthy(cluster: DevCluster, timeout_seconds: int) -> bool:
    return cluster.run_kivo("status", "--wait-healthy", f"{timeout_seconds}s", check=False).returncode == 0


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
            cluster.run_kivo("node", "add", region, reserve_address())
        cluster.inject_fault("start", "all")
        time.sleep(12)
        cluster.run_kivo("status", "--wait-healthy", "60s")

        inject_in_regions("stop", "0")
        cluster.inject_fault("kill", "all")
        restore = ClusterRestore(cluster)
        restore.restore_nodes(["east-node-0", "west-node-0"])
        inject_in_regions("start", "node-0", REGIONS[:2])
        inject_in_regions("start", "0", REGIONS[:2])
        (cluster.east / "two-regions").write_text("saved\n")
        if not is_control:
            cluster.inject_fault("start", "europe-node-0")
            time.sleep(6)
            if "europe-node-0: unreachable: the node has history" not in (output := cluster.run_kivo("status").stdout):
                raise PromiseBroken("a status that names the history of europe-node-0", output)
        restore.wipe_nodes(["europe-node-0"])
        cluster.inject_fault("start", "europe-node-0")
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
