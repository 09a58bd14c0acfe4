"""A thread that follows a second moved directory within a minute bypasses the mount that is nested in it.

Trigger: no fault. Europe has two directories open, each with a tmpfs on its subdirectory `cache`, and 32 threads rename other files
between directories. West moves the first directory to another parent, and one thread in europe reads a file of its tmpfs by the new path.
Three seconds later both repeat that for the second directory.
Promise N5, and docs/reference/kernel-limits.md: a busy mount makes a second node only for a rename, a hidden caller, a wait over 10 s or a missing capability.
Expected: both reads find the file in the tmpfs.
Control: a new thread makes each read.
"""

import contextlib
import os
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from devcluster import DevCluster, PromiseBroken, run_script

NAMES = ("first", "second")
RENAMER_COUNT = 32


def repeat_renames(source: Path, target: Path, stop: threading.Event) -> None:
    source.touch()
    while not stop.is_set():
        source, target = source.rename(target), source


def check(is_control: bool) -> None:
    with DevCluster("--shards", "4") as cluster, contextlib.ExitStack() as cleanup:
        for name in ("old/first/cache", "old/second/cache", "new", "0", "1"):
            (cluster.europe / name).mkdir(parents=True)
        descriptors = {}
        for name in NAMES:
            cluster.run_command("mount", "-t", "tmpfs", "tmpfs", cluster.europe / "old" / name / "cache")
            (cluster.europe / "old" / name / "cache/marker").touch()
            descriptors[name] = os.open(cluster.europe / "old" / name, os.O_RDONLY)
            cleanup.callback(os.close, descriptors[name])
            mount_point = f"/proc/{os.getpid()}/fd/{descriptors[name]}/cache"
            cleanup.callback(cluster.run_command, "umount", "--lazy", "--no-canonicalize", mount_point, check=False)
        stop = threading.Event()
        for index in range(RENAMER_COUNT):
            thread = threading.Thread(target=repeat_renames, args=(cluster.europe / f"0/{index}", cluster.europe / f"1/{index}", stop))
            thread.start()
            cleanup.callback(thread.join)
        cleanup.callback(stop.set)
        readers = [cleanup.enter_context(ThreadPoolExecutor(1)) for _ in NAMES]
        violations = []
        for index, name in enumerate(NAMES):
            time.sleep(3)
            os.rename(cluster.west / "old" / name, cluster.west / "new" / name)
            reader = readers[index if is_control else 0]
            if not reader.submit((cluster.europe / "new" / name / "cache/marker").exists).result(60):
                violations.append(f"new/{name}/cache without its tmpfs")
        if violations:
            raise PromiseBroken("each nested mount to follow its directory", ", ".join(violations))


run_script(check)
