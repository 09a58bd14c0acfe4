"""Trigger: a node is added to each region after a backup. All nodes stop, the initial ones are restored and are healthy, and files are saved.
Then the added nodes start again, as after a reboot of their hosts.
Expected: a node that missed the restore is ignored, and the files stay readable.
Actual: the running, healthy nodes take their own disks for old copies and discard every replica.
The control leaves the added nodes stopped. Each initial node also gets its old cluster.yaml.
With --staggered, the last added node starts after the others.
"""

import json
import os
import sys
import time

from devcluster import DevCluster, PromiseBroken, run_script
from ports import reserve_address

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
        configuration = (cluster.directory / "cluster.yaml").read_text()
        cluster.run_kivo("status", "--wait-healthy", "60s")
        for region in REGIONS:
            cluster.run_kivo("node", "add", region, reserve_address())
        cluster.inject_fault("start", "all")
        time.sleep(12)
        cluster.run_kivo("status", "--wait-healthy", "60s")

        inject_in_each_region("stop", "0")
        cluster.inject_fault("kill", "all")
        inject_in_each_region("restore", "node-0")
        for region in REGIONS:
            (cluster.directory / f"nodes/{region}-node-0/cluster.yaml").write_text(configuration)
        inject_in_each_region("start", "node-0")
        cluster.run_kivo("status", "--wait-healthy", "60s")
        inject_in_each_region("start", "0")
        content = os.urandom(10_000).hex()
        (cluster.east / "after-restore").write_text(content)

        if not is_control:
            if "--staggered" in sys.argv:
                for region in REGIONS[:2]:
                    cluster.inject_fault("start", f"{region}-node-1")
                time.sleep(8)
            cluster.inject_fault("start", "all")
        time.sleep(15)
        discarding_nodes = [f"{region}-node-0" for region in REGIONS if DISCARD_MESSAGE in (cluster.directory / f"logs/{region}-node-0.log").read_text()]
        deadline = time.monotonic() + 30
        while (result := cluster.run_command("timeout", "-s", "KILL", "15", "cat", cluster.west / "after-restore", check=False)).returncode and time.monotonic() < deadline:
            time.sleep(1)
        print(*json.loads(cluster.run_kivo("status", "--json").stdout)["problems"], sep="\n")
        if result.stdout != content or discarding_nodes:
            outcome = "succeeds" if result.stdout == content else f"fails with status {result.returncode} {result.stderr[-30:]!r}"
            raise PromiseBroken("the added nodes to be ignored", f"discarded replicas on {discarding_nodes}, and a read that {outcome}")


run_script(check)
