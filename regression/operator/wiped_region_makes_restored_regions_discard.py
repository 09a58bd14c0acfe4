"""Trigger: a restore as in the runbook ("Restore the whole cluster"): east and west are restored from a backup of the stopped cluster, europe is wiped
as it allows, and a node that was added after the backup still runs.
With --stored-map the cluster map has changed once before the backup.
Expected: the volume serves the content of the backup, and its cluster map can change.
Actual: the empty disk adopts the added node's cluster map, starts a generation, and then reports that node as verified. East and west take
this for the third region's confirmation, and discard every restored replica. The control stops the added node first.
"""

import json
import sys
import time

from devcluster import DevCluster, PromiseBroken, run_script
from ports import reserve_address
from restore_procedure import ClusterRestore

REGIONS = ["east", "west", "europe"]
CONTENT = "saved data"
RECOVERY_TIMEOUT = 30


def check(is_control: bool) -> None:
    with DevCluster("--shards", "4") as cluster:
        (cluster.east / "file").write_text(CONTENT)
        if "--stored-map" in sys.argv:
            cluster.run_kivo("node", "out-timeout", "10m")
        for region in REGIONS:
            cluster.inject_fault("stop", f"{region}-0")
        for action in ("stop", "snapshot", "start"):
            cluster.inject_fault(action, "all")
        cluster.run_kivo("status", "--wait-healthy", "60s")
        cluster.run_kivo("node", "add", "west", reserve_address())
        cluster.inject_fault("start", "west-node-1")
        time.sleep(12)
        cluster.run_kivo("status", "--wait-healthy", "60s")

        if is_control:
            cluster.inject_fault("kill", "west-node-1")
        for region in REGIONS:
            cluster.inject_fault("kill", f"{region}-node-0")
        restore = ClusterRestore(cluster)
        restore.restore_nodes(["east-node-0", "west-node-0"])
        restore.wipe_nodes(["europe-node-0"])
        for region in REGIONS:
            cluster.inject_fault("start", f"{region}-node-0")

        status = json.loads(cluster.run_kivo("status", "--json", "--wait-healthy", f"{RECOVERY_TIMEOUT}s", check=False).stdout)
        if problems := [problem for problem in status["problems"] if "-node-0: rebuilding" in problem or "-node-0: no leader" in problem]:
            raise PromiseBroken("a restored volume", f"{problems} after {RECOVERY_TIMEOUT} s")
        if (result := cluster.run_kivo("node", "out-timeout", "20m", check=False)).returncode != 0:
            raise PromiseBroken("a change of the cluster map", repr(result.stderr))
        cluster.inject_fault("start", "east-0")
        if (content := (cluster.east / "file").read_text()) != CONTENT:
            raise PromiseBroken(repr(CONTENT), repr(content))


run_script(check)
