"""Trigger: a node is added after a backup, and keeps running while the initial nodes are restored with their cluster.yaml.
Expected: "A node that was added after the backup is ignored" (runbook, "No quorum").
Actual: `kivo status` adopts that node's cluster map, and reports the restored nodes as outdated. The control stops the added node.
"""

import json
import socket

from devcluster import DevCluster, PromiseBroken, run_script

RESTORED_NODES = ("east-node-0", "west-node-0", "europe-node-0")


def check(is_control: bool) -> None:
    with DevCluster("--shards", "1") as cluster:
        for action in ("stop", "snapshot", "start"):
            cluster.inject_fault(action, "all")
        configuration = (cluster.directory / "cluster.yaml").read_text()
        cluster.run_kivo("status", "--wait-healthy", "60s")
        with socket.create_server(("127.0.0.1", 0)) as listener:
            port = listener.getsockname()[1]
        cluster.run_kivo("node", "add", "east", f"127.0.0.1:{port}")
        cluster.inject_fault("start", "all")
        cluster.run_kivo("status", "--wait-healthy", "60s")

        if is_control:
            cluster.inject_fault("kill", "east-node-1")
        for node in RESTORED_NODES:
            cluster.inject_fault("restore", node)
            (cluster.directory / "nodes" / node / "cluster.yaml").write_text(configuration)
        for node in RESTORED_NODES:
            cluster.inject_fault("start", node)
        cluster.run_kivo("status", "--wait-healthy", "10s", check=False)
        problems = json.loads(cluster.run_kivo("status", "--json", check=False).stdout)["problems"]
        print(*problems, sep="\n")
        if map_problems := [problem for problem in problems if problem.startswith(RESTORED_NODES) and "cluster map version" in problem]:
            raise PromiseBroken("no restored node with an outdated cluster map", str(map_problems))


run_script(check)
