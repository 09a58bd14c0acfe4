"""Trigger: east-node-0, the node with the lowest ID, is cut off from the other nodes, but not from the administrator's host.
The operator starts a drain of west-node-1 and cancels it, and then removes east-node-0.
Expected (runbook): "kivo node resume undoes this", and `kivo node remove` "rebuilds its data now, waits, and removes it".
Actual: east-node-0 answers from its outdated map. `resume` exits with 0 while the drain continues, and each `remove` fails with
"the drain was canceled: it is active". The control cuts off and removes east-node-1 instead.
"""

import json
import time

from devcluster import DevCluster, PromiseBroken, run_script


def check(is_control: bool) -> None:
    with DevCluster("--shards", "4", "--nodes-per-region", "2", "--mounts-per-region", "0") as cluster:

        def run_node_command(*arguments: str, timeout: float = 90):
            result = cluster.run_kivo("node", *arguments, check=False, timeout=timeout)
            print(*arguments, f"-> status {result.returncode}:", result.stderr[-100:].strip())
            return result

        isolated_node, failures = "east-node-1" if is_control else "east-node-0", []
        cluster.inject_fault("partition", isolated_node)
        time.sleep(5)
        run_node_command("drain", "west-node-1", timeout=15)
        result = run_node_command("resume", "west-node-1")
        time.sleep(2)
        states = {node["name"]: node["state"] for node in json.loads(cluster.run_kivo("node", "list", "--json").stdout)}
        if result.returncode == 0 and states["west-node-1"] != "active":
            failures.append(f"west-node-1 is {states['west-node-1']} after a successful resume")
        for _ in range(2):
            if (result := run_node_command("remove", isolated_node)).returncode == 0:
                break
        else:
            failures.append(result.stderr.strip().splitlines()[-1])
        if failures:
            raise PromiseBroken(f"a canceled drain and the removal of {isolated_node}", str(failures))


run_script(check)
