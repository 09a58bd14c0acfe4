"""Two descriptors on one mount both lock a directory that another mount has moved, if local renames keep the mount busy.

Trigger: east has a directory open, and renames other files between directories without pause. West moves the directory to
another parent. East opens the new path, and locks both descriptors. Expected: EWOULDBLOCK for the second. It was granted,
because a lookup cannot move a node while the rename lock is busy. With --locked the first lock precedes the move, and the open failed with ESTALE.
With --hidden, /proc hides the callers.
--control has no local renames.
"""

import contextlib
import fcntl
import os
import sys
import threading
import time
from pathlib import Path

from devcluster import DevCluster, PromiseBroken, run_script
from extra_mount import ExtraMount


def repeat_renames(source: Path, target: Path, stop: threading.Event) -> None:
    source.touch()
    while not stop.is_set():
        source, target = source.rename(target), source


def check(is_control: bool) -> None:
    with DevCluster("--shards", "4") as cluster, contextlib.ExitStack() as cleanup:
        mount = cleanup.enter_context(ExtraMount(cluster, is_hidden=True)).path if "--hidden" in sys.argv else cluster.east
        for name in ("old/job", "new", "0", "1"):
            (mount / name).mkdir(parents=True)
        first = os.open(mount / "old/job", os.O_RDONLY)
        cleanup.callback(os.close, first)
        if "--locked" in sys.argv:
            fcntl.flock(first, fcntl.LOCK_EX)
        stop = threading.Event()
        for index in range(0 if is_control else 4):
            thread = threading.Thread(target=repeat_renames, args=(mount / f"0/{index}", mount / f"1/{index}", stop))
            thread.start()
            cleanup.callback(thread.join)
        cleanup.callback(stop.set)
        time.sleep(1)
        os.rename(cluster.west / "old/job", cluster.west / "new/job")
        try:
            second = os.open(mount / "new/job", os.O_RDONLY)
        except OSError as error:
            raise PromiseBroken("the new path to open", str(error)) from None
        cleanup.callback(os.close, second)
        fcntl.flock(first, fcntl.LOCK_EX)
        with contextlib.suppress(BlockingIOError):
            fcntl.flock(second, fcntl.LOCK_EX | fcntl.LOCK_NB)
            raise PromiseBroken("EWOULDBLOCK", "a second exclusive lock")


run_script(check)
