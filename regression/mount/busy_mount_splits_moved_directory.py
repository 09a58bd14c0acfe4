"""Two descriptors on one mount both lock a directory that another mount has moved, if local renames keep the mount busy.

Trigger: east has a directory open, and renames other files between directories without pause. West moves the directory to
another parent. East opens the new path, and locks both descriptors. Expected: EWOULDBLOCK for the second. Actual: it is granted,
because the kernel could not move its node. With --locked the first lock precedes the move, and the open fails with ESTALE.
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


def repeat_renames(source: Path, target: Path, stop: threading.Event) -> None:
    source.touch()
    while not stop.is_set():
        source, target = source.rename(target), source


def check(is_control: bool) -> None:
    with DevCluster("--shards", "4") as cluster, contextlib.ExitStack() as cleanup:
        for name in ("old/job", "new", "0", "1"):
            (cluster.east / name).mkdir(parents=True)
        first = os.open(cluster.east / "old/job", os.O_RDONLY)
        cleanup.callback(os.close, first)
        if "--locked" in sys.argv:
            fcntl.flock(first, fcntl.LOCK_EX)
        stop = threading.Event()
        for index in range(0 if is_control else 4):
            thread = threading.Thread(target=repeat_renames, args=(cluster.east / f"0/{index}", cluster.east / f"1/{index}", stop))
            thread.start()
            cleanup.callback(thread.join)
        cleanup.callback(stop.set)
        time.sleep(1)
        os.rename(cluster.west / "old/job", cluster.west / "new/job")
        try:
            second = os.open(cluster.east / "new/job", os.O_RDONLY)
        except OSError as error:
            raise PromiseBroken("the new path to open", str(error)) from None
        cleanup.callback(os.close, second)
        fcntl.flock(first, fcntl.LOCK_EX)
        with contextlib.suppress(BlockingIOError):
            fcntl.flock(second, fcntl.LOCK_EX | fcntl.LOCK_NB)
            raise PromiseBroken("EWOULDBLOCK", "a second exclusive lock")


run_script(check)
