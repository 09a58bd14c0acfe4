"""A mount that is aborted while one of its operations is in the network."""

import contextlib
import os
import signal
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from devcluster import DevCluster


@contextlib.contextmanager
def abort_mount_during(cluster: DevCluster, change: Callable[[], None], prepare: Callable[[], None] = lambda: None) -> Iterator[None]:
    """Saves the files state and state.tmp, delays the messages of west's mount by 6 s, and kills both its processes during change.

    Calls prepare just before the delay. Yields when change has failed, and ends the delay afterwards.
    """
    daemon_pid = cluster.get_daemon_pid("west-0")
    supervisor_pid = int(Path(f"/proc/{daemon_pid}/stat").read_text().rpartition(")")[2].split()[1])
    pidfds = [os.pidfd_open(supervisor_pid), os.pidfd_open(daemon_pid)]
    (cluster.west / "state").write_text("original")
    (cluster.west / "state.tmp").write_text("older")
    time.sleep(3.5)  # The write leases end.
    for name in ("state", "state.tmp"):
        (cluster.west / name).stat()
    prepare()
    cluster.inject_fault("delay", "west-0>*", "6s")
    result = ThreadPoolExecutor(1).submit(change)
    time.sleep(0.3)
    for signal_number in (signal.SIGSTOP, signal.SIGKILL):
        for pidfd in pidfds:
            signal.pidfd_send_signal(pidfd, signal_number)
    if (error := result.exception(60)) is None:
        raise RuntimeError("the change succeeded")
    print(f"the change has failed with {error!r}")
    try:
        yield
    finally:
        cluster.inject_fault("heal", "all")
        cluster.run_command("umount", "--no-canonicalize", "--lazy", cluster.west, check=False)
