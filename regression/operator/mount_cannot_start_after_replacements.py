"""Trigger: the nodes of east and west are replaced. Contrary to the runbook, a client keeps its old cluster.yaml, whose only remaining node is europe-node-0. Then europe fails.
Expected: a new mount in east works (brief: the volume keeps serving when a region is down, and instances come and go).
Actual: it finds no node. The control gives the client the new cluster.yaml. --drain only drains all three initial nodes, and kills none.
"""

import sys
import time

from devcluster import DevCluster, PromiseBroken, run_script
from ports import reserve_address


def check(is_control: bool) -> None:
    is_drain = "--drain" in sys.argv
    regions = ("east", "west", "europe") if is_drain else ("east", "west")
    with DevCluster("--shards", "2") as cluster:
        (cluster.east / "file").write_text("saved")
        path = cluster.directory / "clients/east-0/cluster.yaml"
        configuration = path.read_text()
        for region in regions:
            cluster.run_kivo("node", "add", region, reserve_address())
        if not is_control:
            path.write_text(configuration)
        cluster.inject_fault("start", "all")
        for region in regions:
            cluster.run_kivo("node", "drain" if is_drain else "remove", f"{region}-node-0")
        cluster.run_kivo("status", "--wait-healthy", "60s")
        cluster.inject_fault("stop", "east-0")
        if not is_drain:
            cluster.inject_fault("kill", "europe")
            time.sleep(5)
        result = cluster.run_kivo("dev", "fault", "start", "east-0", "--dir", cluster.directory, check=False, timeout=40)
        if result.returncode or (cluster.east / "file").read_text() != "saved":
            raise PromiseBroken("a working mount", repr(result.stderr[-300:]))


run_script(check)
