"""Trigger: europe is cut off and creates a file, whose open returns. Its daemon and its node then die with that create.
Expected: close fails, or the file exists. The control has no fault.
"""

import os
import signal
import time

from devcluster import DevCluster, PromiseBroken, run_script
from polling import wait_until


def check(is_control):
    with DevCluster("--shards", "4") as cluster:
        # Europe owns its directories only after its failback.
        time.sleep(8)
        (cluster.europe / "directory").mkdir()
        (cluster.europe / "directory/earlier").write_bytes(b"earlier")
        daemon_pid = cluster.get_daemon_pid("europe-0")
        if not is_control:
            cluster.inject_fault("partition", "europe")
        descriptor = os.open(cluster.europe / "directory/file", os.O_WRONLY | os.O_CREAT, 0o644)
        if not is_control:
            os.kill(daemon_pid, signal.SIGKILL)
            cluster.inject_fault("kill", "europe")
            cluster.inject_fault("heal", "europe")
            cluster.inject_fault("start", "europe")
            wait_until((cluster.europe / "directory/earlier").exists, "the next daemon serves")
        try:
            os.close(descriptor)
        except OSError as error:
            print(f"close failed with {error}")
            return
        if not (cluster.east / "directory/file").exists():
            raise PromiseBroken("the file after a successful close", "ENOENT")


run_script(check)
