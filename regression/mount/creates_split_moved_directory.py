"""Creates beside a directory that another mount has moved must not break a working directory or an open.

Trigger: a process on west works in source/N and holds its flock. East moves it to target/N. While other threads on west create files
in target (no renames), west calls stat on target/N several times, and opens it.
Expected: the open succeeds, its flock conflicts, and getcwd returns the new path. --control creates no files.
"""

import contextlib
import fcntl
import itertools
import os
import threading
import time
from pathlib import Path

from devcluster import DevCluster, PromiseBroken, run_script

ROUND_COUNT = 3


def create_files(prefix: Path, stop: threading.Event) -> None:
    for index in itertools.takewhile(lambda _: not stop.is_set(), itertools.count()):
        Path(f"{prefix}-{index}").touch(exist_ok=False)


def check(is_control: bool) -> None:
    failures = []
    with DevCluster("--shards", "4") as cluster, contextlib.ExitStack() as cleanup:
        (cluster.east / "target").mkdir()
        stop = threading.Event()
        for index in range(0 if is_control else int(os.environ.get("THREAD_COUNT", 4))):
            thread = threading.Thread(target=create_files, args=(cluster.west / f"target/file{index}", stop))
            thread.start()
            cleanup.callback(thread.join)
        cleanup.callback(stop.set)
        cleanup.callback(os.chdir, "/")
        for index in range(ROUND_COUNT):
            old_path, new_path = (cluster.west / f"{parent}/{index}" for parent in ("source", "target"))
            old_path.mkdir(parents=True)
            os.chdir(old_path)
            holder = os.open(".", os.O_RDONLY)
            cleanup.callback(os.close, holder)
            fcntl.flock(holder, fcntl.LOCK_EX)
            os.rename(cluster.east / f"source/{index}", cluster.east / f"target/{index}")
            for _ in range(3):
                new_path.stat()
            try:
                descriptor = os.open(new_path, os.O_RDONLY)
                cleanup.callback(os.close, descriptor)
                fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
                failures.append(f"{index}: second flock granted")
            except BlockingIOError:
                pass
            except OSError as error:
                failures.append(f"{index}: open: {error.strerror}")
            try:
                if os.getcwd() != str(new_path):
                    failures.append(f"{index}: getcwd: old path")
            except OSError as error:
                failures.append(f"{index}: getcwd: {error.strerror}")
            # A failed move suspends later moves for 2 s.
            time.sleep(3)
    if failures:
        raise PromiseBroken("one kernel node of the directory", str(failures))


run_script(check)
