"""Trigger: a node is added to west and europe, and their initial nodes are drained and keep running. The host of east-node-0 keeps its old cluster.yaml.
Then that node's disk is replaced.
Expected: "It rebuilds everything" (runbook, "A disk is lost or damaged").
Actual: it waits indefinitely beside two healthy regions. The control copies the new cluster.yaml to that host.
--old-copy starts the node on a copy of its disk from before the additions. --remove-west removes west-node-0 instead of draining it.
"""

import json
import sys

from devcluster import DevCluster, PromiseBroken, run_script
from ports import reserve_address


def check(is_control: bool) -> None:
    with DevCluster("--shards", "2", "--mounts-per-region", "0") as cluster:
        path = cluster.directory / "nodes/east-node-0/cluster.yaml"
        configuration = path.read_text()
        is_old_copy = "--old-copy" in sys.argv
        if is_old_copy:
            cluster.inject_fault("snapshot", "east-node-0")
        for region in ("west", "europe"):
            cluster.run_kivo("node", "add", region, reserve_address())
        if not is_control:
            path.write_text(configuration)
        cluster.inject_fault("start", "all")
        for region in ("west", "europe"):
            cluster.run_kivo("node", "remove" if f"--remove-{region}" in sys.argv else "drain", f"{region}-node-0")
        cluster.run_kivo("status", "--wait-healthy", "60s")

        cluster.inject_fault("restore" if is_old_copy else "wipe", "east-node-0")
        cluster.inject_fault("start", "east-node-0")
        result = cluster.run_kivo("status", "--json", "--wait-healthy", "45s", check=False)
        if result.returncode:
            raise PromiseBroken("a rebuilt node", str(json.loads(result.stdout)["problems"][:2]))


run_script(check)
