"""Trigger: a rename of west's mount is delayed by 6 s in the network, and both the supervisor and the daemon are killed.
After the kernel has failed that call, east saves a newer version.
Expected: the newer version stays.
Actual: the rename replaces the saved file. No process of the mount is left that could delay the error.
With --control east saves 10.5 s after the error, which is one session term and its margin.
"""

import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from devcluster import DevCluster, PromiseBroken, run_script
from saves import CREATE_FLAGS, save_file


def check(is_control: bool) -> None:
    with DevCluster("--shards", "4") as cluster, ThreadPoolExecutor(1) as executor:
        daemon_pid = cluster.get_daemon_pid("west-0")
        supervisor_pid = int(Path(f"/proc/{daemon_pid}/stat").read_text().rpartition(")")[2].split()[1])
        pidfds = [os.pidfd_open(supervisor_pid), os.pidfd_open(daemon_pid)]
        (cluster.west / "state").write_text("original")
        (cluster.west / "state.tmp").write_text("older")
        time.sleep(3.5)  # The write leases end.
        for name in ("state", "state.tmp"):
            (cluster.west / name).stat()
        cluster.inject_fault("delay", "west-0>*", "6s")
        rename_result = executor.submit(os.rename, cluster.west / "state.tmp", cluster.west / "state")
        time.sleep(0.3)
        for signal_number in (signal.SIGSTOP, signal.SIGKILL):
            for pidfd in pidfds:
                signal.pidfd_send_signal(pidfd, signal_number)
        if (error := rename_result.exception(60)) is None:
            raise RuntimeError("the rename succeeded")
        print(f"rename: {error!r}")
        if is_control:
            time.sleep(10.5)
        save_file(cluster.east / "state", b"newer", CREATE_FLAGS)
        time.sleep(8)  # The delayed request arrives.
        content = (cluster.europe / "state").read_text()
        cluster.inject_fault("heal", "all")
        cluster.run_command("umount", "--no-canonicalize", "--lazy", cluster.west, check=False)
        if content != "newer":
            raise PromiseBroken("'newer', whose fsync and close succeeded", repr(content))


run_script(check)
