"""Trigger: east-node-0 is replaced after a backup. east and west are restored and start while europe, not restored yet, still runs. Then europe is restored too.
Expected: east and west ignore europe, and the volume is healthy once europe is restored.
Actual: east-node-0 stores the discarded map that removes it, and exits at every start. The control stops europe first.
"""

import time

from devcluster import DevCluster, PromiseBroken, run_script
from ports import reserve_address
from restore_procedure import ClusterRestore


def check(is_control: bool) -> None:
    with DevCluster("--shards", "2", "--mounts-per-region", "0") as cluster:

        def start_node(name: str) -> None:
            print(cluster.run_kivo("dev", "fault", "start", name, "--dir", cluster.directory, check=False).stderr, end="")

        for action in ("stop", "snapshot", "start"):
            cluster.inject_fault(action, "all")
        cluster.run_kivo("status", "--wait-healthy", "60s")
        cluster.run_kivo("node", "add", "east", reserve_address())
        start_node("east-node-1")
        cluster.run_kivo("node", "remove", "east-node-0")
        time.sleep(3)

        path = cluster.directory / "nodes/east-node-0/node.yaml"
        path.with_name("node.yaml.removed").rename(path)
        for name in ["east-node-1"] + (["europe-node-0"] if is_control else []):
            cluster.inject_fault("kill", name)
        restore = ClusterRestore(cluster)
        restore.restore_nodes(["east-node-0", "west-node-0"])
        for name in ("east-node-0", "west-node-0"):
            start_node(name)
        time.sleep(8)
        restore.restore_nodes(["europe-node-0"])
        for name in ("europe-node-0", "east-node-0"):
            start_node(name)
        time.sleep(3)
        result = cluster.run_kivo("status", "--wait-healthy", "30s", check=False)
        print(result.stdout, cluster.run_kivo("node", "list", check=False).stdout)
        if result.returncode:
            raise PromiseBroken("a healthy volume", result.stderr[-600:])


run_script(check)
