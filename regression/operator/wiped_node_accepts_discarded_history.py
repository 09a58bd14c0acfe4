"""Trigger: a node is added to each region after a backup. east-node-0 and west-node-0 are restored, and europe-node-0 is wiped, as the runbook allows.
The volume is healthy and takes a save, and europe-node-0 restarts. Then the added nodes start again, as after a reboot of their hosts. Without --west-up, west-node-0 is down meanwhile.
Expected: a node that missed the restore is ignored (runbook, "Restore the whole cluster"), and the saved file stays readable.
The control restores europe-node-0 instead of wiping it.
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


def check(is_control: bool) -> None:
    with DevCluster("--shards", "4") as cluster:

        def inject_in_each_region(action: str, suffix: str) -> None:
            for region in REGIONS:
                cluster.inject_fault(action, f"{region}-{suffix}")

        (cluster.east / "before-backup").write_bytes(os.urandom(20_000))
        for action in ("stop", "snapshot", "start"):
            cluster.inject_fault(action, "all")
        cluster.run_kivo("status", "--wait-healthy", "60s")
        for region in REGIONS:
            cluster.run_kivo("node", "add", region, reserve_address())
        cluster.inject_fault("start", "all")
        time.sleep(12)
        cluster.run_kivo("status", "--wait-healthy", "60s")

        inject_in_each_region("stop", "0")
        cluster.inject_fault("kill", "all")
        restore = ClusterRestore(cluster)
        restore.restore_nodes(["east-node-0", "west-node-0"])
        (restore.restore_nodes if is_control else restore.wipe_nodes)(["europe-node-0"])
        inject_in_each_region("start", "node-0")
        cluster.run_kivo("status", "--wait-healthy", "60s")
        inject_in_each_region("start", "0")
        content = os.urandom(10_000).hex()
        (cluster.east / "after-restore").write_text(content)

        for action in ("stop", "start"):
            cluster.inject_fault(action, "europe-node-0")
        cluster.run_kivo("status", "--wait-healthy", "60s")
        if "--west-up" not in sys.argv:
            cluster.inject_fault("stop", "west-node-0")
            time.sleep(3)
        inject_in_each_region("start", "node-1")
        time.sleep(15)
        cluster.inject_fault("start", "all")
        time.sleep(5)
        discarding_nodes = [f"{region}-node-0" for region in REGIONS[:2] if DISCARD_MESSAGE in (cluster.directory / f"logs/{region}-node-0.log").read_text()]
        deadline = time.monotonic() + 30
        while (result := cluster.run_command("timeout", "-s", "KILL", "15", "cat", cluster.west / "after-restore", check=False)).returncode and time.monotonic() < deadline:
            time.sleep(1)
        print(*json.loads(cluster.run_kivo("status", "--json").stdout)["problems"], sep="\n")
        if result.stdout != content or discarding_nodes:
            outcome = "succeeds" if result.stdout == content else f"fails with status {result.returncode} {result.stderr[-30:]!r}"
            raise PromiseBroken("the added nodes to be ignored", f"discarded replicas on {discarding_nodes}, and a read that {outcome}")


run_script(check)
