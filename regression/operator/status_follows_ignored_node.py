"""Trigger: a node is added after a backup, and keeps running while the initial nodes are restored with their cluster.yaml.
Expected: a node that missed the restore is ignored (runbook, "Restore the whole cluster").
Actual: `kivo status` adopts that node's cluster map, and reports the restored nodes as outdated. The control stops the added node.
"""

import json

from devcluster import DevCluster, PromiseBroken, run_script
from ports import reserve_address
from restore_procedure import ClusterRestore

RESTORED_NODES = ("east-node-0", "west-node-0", "europe-node-0")


def check(is_control: bool) -> None:
    with DevCluster("--shards", "1") as cluster:
        for action in ("stop", "snapshot", "start"):
            cluster.inject_fault(action, "all")
        configuration = (cluster.directory / "cluster.yaml").read_text()
        cluster.run_kivo("status", "--wait-healthy", "60s")
        cluster.run_kivo("node", "add", "east", reserve_address())
        cluster.inject_fault("start", "all")
        cluster.run_kivo("status", "--wait-healthy", "60s")

        if is_control:
            cluster.inject_fault("kill", "east-node-1")
        ClusterRestore(cluster, configuration).restore_nodes()
        # No restored node runs yet, so no quorum can contradict the added node.
        if (map_version := json.loads(cluster.run_kivo("status", "--json", check=False).stdout)["map_version"]) != 1:
            raise PromiseBroken("the cluster map of the backup, with version 1", f"version {map_version}")
        for node in RESTORED_NODES:
            cluster.inject_fault("start", node)
        cluster.run_kivo("status", "--wait-healthy", "10s", check=False)
        problems = json.loads(cluster.run_kivo("status", "--json", check=False).stdout)["problems"]
        print(*problems, sep="\n")
        if map_problems := [problem for problem in problems if problem.startswith(RESTORED_NODES) and "cluster map version" in problem]:
            raise PromiseBroken("no restored node with an outdated cluster map", str(map_problems))


run_script(check)
