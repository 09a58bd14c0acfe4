"""Across a daemon restart, a permitted create, mkdir, rmdir or unlink fails with EACCES.

Trigger: callers outside the daemon's PID namespace may change their directories through a supplementary group (mode 2770).
The daemon is killed several times meanwhile.
Expected: no call fails with EACCES or EPERM; any other error is accepted. With --control the daemon sees its callers.
"""

import multiprocessing
import os
import signal
import time
from pathlib import Path

from devcluster import DevCluster, PromiseBroken, run_script
from extra_mount import ExtraMount, list_children

USER_ID, GROUP_ID = 60001, 60500
WORKER_COUNT, KILL_COUNT = 32, 8


def change_entries(directory: Path, stop_event, results: multiprocessing.Queue) -> None:
    os.chdir(directory)
    os.setgroups([GROUP_ID])
    os.setgid(USER_ID)
    os.setuid(USER_ID)
    denied_calls = []
    while not stop_event.is_set():
        for call in (Path("file").touch, Path("file").unlink, Path("directory").mkdir, Path("directory").rmdir):
            try:
                call()
            except PermissionError:
                denied_calls.append(call.__name__)
            except OSError:
                time.sleep(0.01)
    results.put(denied_calls)


def check(is_control: bool) -> None:
    with DevCluster("--shards", "4", "--rtt", "east-west=4ms,east-europe=6ms,west-europe=6ms") as cluster, ExtraMount(cluster, is_hidden=not is_control) as mount:
        stop_event, results = multiprocessing.Event(), multiprocessing.Queue()
        for index in range(WORKER_COUNT):
            directory = mount.path / str(index)
            directory.mkdir()
            os.chown(directory, 0, GROUP_ID)
            directory.chmod(0o2770)
            multiprocessing.Process(target=change_entries, args=(directory, stop_event, results)).start()
        (supervisor_pid,) = list_children(mount.process.pid) if mount.is_hidden else [mount.process.pid]
        try:
            for _ in range(KILL_COUNT):
                signal.pidfd_send_signal(mount.daemon_pidfd, signal.SIGKILL)
                time.sleep(3)
                while not (children := list_children(supervisor_pid)):
                    time.sleep(0.5)
                mount.daemon_pidfd = os.pidfd_open(children[0])
        finally:
            stop_event.set()
        denied_calls = [name for _ in range(WORKER_COUNT) for name in results.get(timeout=60)]
        if denied_calls:
            raise PromiseBroken("no permission error for a member of the directory's group", f"{len(denied_calls)} in {KILL_COUNT} restarts: {set(denied_calls)}")


run_script(check)
