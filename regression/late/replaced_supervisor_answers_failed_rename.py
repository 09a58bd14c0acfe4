"""Trigger: all nodes are paused, and the daemon of a CSI mount is killed during a rename. While the error of that call waits for the
fence of the daemon's session, the supervisor is killed too, and the driver replaces it. Then the nodes resume.
Expected: the rename fails after the nodes have resumed, because until then it can still apply, and within 30 s.
Actual: the rename fails at once. If only the supervisor's memory holds the delayed error, the call never returns.
With --control the daemon and the supervisor live, and the rename succeeds.
"""

import contextlib
import json
import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor, wait

from csi_driver import run_driver
from devcluster import DevCluster, PromiseBroken, run_script

NODES = ("east-node-0", "west-node-0", "europe-node-0")


def check(is_control: bool) -> None:
    with DevCluster("--shards", "4", "--mounts-per-region", "0") as cluster, contextlib.ExitStack() as cleanup:
        call = cleanup.enter_context(run_driver(cluster, "100s"))
        target, volume_id = cluster.scratch / "target", call("create", "pvc-1").stdout
        call("publish", volume_id, target)
        cleanup.callback(call, "unpublish", volume_id, target, check=False)
        state = json.loads(next((cluster.scratch / "mounts").glob("*.json")).read_text())
        (target / "state").write_text("original")
        (target / "state.tmp").write_text("older")
        time.sleep(3.5)  # The write leases end.
        for name in ("state", "state.tmp"):
            (target / name).stat()
        for node in NODES:
            cluster.inject_fault("pause", node)
        try:
            result = ThreadPoolExecutor(1).submit(os.rename, target / "state.tmp", target / "state")
            for pid in () if is_control else (state["daemon_pid"], state["supervisor_pid"]):
                time.sleep(0.5)
                os.kill(pid, signal.SIGKILL)
            time.sleep(1)
            is_early = result.done()
        finally:
            for node in NODES:
                cluster.inject_fault("resume", node)
        if is_early:
            raise PromiseBroken("no result while the rename can still apply", repr(result.exception()))
        if not wait([result], 30).done:
            raise PromiseBroken("a result of the rename within 30 s", "none")
        if (result.exception() is None) != is_control:
            raise RuntimeError(f"the rename has ended with {result.exception()!r}")


run_script(check)
