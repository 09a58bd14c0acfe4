"""Trigger: the daemon of europe is paused just after a create has returned. East unlinks the file, which is then collected.
Then west is cut off, and the daemon resumes.
Expected: no mount finds a file under that name (promise 9). The control has no partition.
"""

import contextlib
import os
import signal
import time

from devcluster import DevCluster, PromiseBroken, run_script
from lost_uploads import prepare_directory
from polling import wait_until
from saves import CREATE_FLAGS


def check(is_control):
    with DevCluster("--shards", "4") as cluster:
        europe, east = cluster.europe / "directory", cluster.east / "directory"
        prepare_directory(europe)
        daemon_pid = cluster.get_daemon_pid("europe-0")
        descriptor = os.open(europe / "file", CREATE_FLAGS, 0o644)
        os.kill(daemon_pid, signal.SIGSTOP)
        try:
            wait_until((east / "file").exists, "the create has committed")
            (east / "file").unlink()
            # The session ends after 10 s, and collection waits 30 s more for its mount.
            time.sleep(55)
            if not is_control:
                cluster.inject_fault("partition", "west")
                # The lease of west expires meanwhile.
                time.sleep(6)
        finally:
            os.kill(daemon_pid, signal.SIGCONT)
        with contextlib.suppress(OSError):
            os.close(descriptor)
        # This listing waits for the mark.
        wait_until(lambda: cluster.run_command("mktemp", "-p", europe, check=False).returncode == 0 and os.listdir(europe), "europe has a session")
        for directory in (east, europe):
            if os.path.exists(directory / "file"):
                raise PromiseBroken(f"no file in {directory}", f"one of {(directory / 'file').stat().st_size} bytes")


run_script(check)
