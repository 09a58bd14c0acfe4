"""Trigger: the traffic of east-node-0 gains 2 s of delay, and the operator removes that node.
Expected: `kivo node remove` finishes within 90 s, since east has another node. Actual: it waits. The control kills the node instead.
"""

import time

from devcluster import DevCluster, PromiseBroken, run_script

TIMEOUT = 90


def check(is_control: bool) -> None:
    with DevCluster("--shards", "2", "--nodes-per-region", "2", "--mounts-per-region", "0") as cluster:
        cluster.inject_fault(*(("kill", "east-node-0") if is_control else ("delay", "east-node-0", "2s")))
        time.sleep(8)
        removal = cluster.run_kivo("node", "remove", "east-node-0", check=False, timeout=TIMEOUT)
        if removal.returncode != 0:
            raise PromiseBroken(f"a removal within {TIMEOUT} s", f"status {removal.returncode}: {removal.stderr[-200:]!r}")


run_script(check)
