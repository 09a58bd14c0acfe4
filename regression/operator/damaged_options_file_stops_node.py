"""Trigger: one bit flips in the OPTIONS file of a node's metadata state. --log selects the log instead, and --index the chunk index, which passes.
Expected (runbook): "corrupt metadata [is] repaired from the other regions automatically".
Actual: every start fails with "comparer name from file", which is not classified as corruption. The control flips no bit.
"""

import sys

from devcluster import DevCluster, PromiseBroken, run_script


def check(is_control: bool) -> None:
    database = "metadata/log" if "--log" in sys.argv else "chunks/index" if "--index" in sys.argv else "metadata/state"
    with DevCluster("--shards", "4", "--mounts-per-region", "0") as cluster:
        cluster.inject_fault("stop", "west-node-0")
        path = max((cluster.directory / "nodes" / "west-node-0" / "data" / database).glob("OPTIONS-*"))
        if not is_control:
            content = bytearray(path.read_bytes())
            content[content.index(b"comparer=") + len(b"comparer=")] ^= 1
            path.write_bytes(content)
        start = cluster.run_kivo("dev", "fault", "start", "west-node-0", "--dir", cluster.directory, check=False)
        if start.returncode != 0:
            raise PromiseBroken("a node that starts and repairs itself", repr(start.stderr.strip()))
        cluster.run_kivo("status", "--wait-healthy", "60s")


run_script(check)
