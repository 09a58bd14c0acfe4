"""The mounts below several moved directories must all be at their new paths.

Trigger: west has a tmpfs at each source/N/cache. East moves every source/N to target/N. While other threads on west create files in
target, one thread lists each target/N/cache without a pause, twice.
Expected: each listing is that of the tmpfs. --control creates no files. --hidden replaces west by a mount that sees no caller.
"""

import contextlib
import itertools
import os
import sys
import threading
from pathlib import Path

from devcluster import DevCluster, PromiseBroken, run_script
from extra_mount import ExtraMount

DIRECTORY_COUNT = 6
THREAD_COUNT = 6


def create_files(prefix: Path, stop: threading.Event) -> None:
    for index in itertools.takewhile(lambda _: not stop.is_set(), itertools.count()):
        Path(f"{prefix}-{index}").touch(exist_ok=False)


def check(is_control: bool) -> None:
    with DevCluster("--shards", "4") as cluster, contextlib.ExitStack() as cleanup:
        root = cleanup.enter_context(ExtraMount(cluster, is_hidden=True)).path if "--hidden" in sys.argv else cluster.west
        (cluster.east / "target").mkdir()
        new_paths = [root / f"target/{index}/cache" for index in range(DIRECTORY_COUNT)]
        for index, new_path in enumerate(new_paths):
            old_path = root / f"source/{index}/cache"
            old_path.mkdir(parents=True)
            cluster.run_command("mount", "-t", "tmpfs", "tmpfs", old_path)
            cleanup.callback(cluster.run_command, "umount", new_path, check=False)
            (old_path / "marker").touch()
        stop = threading.Event()
        for index in range(0 if is_control else THREAD_COUNT):
            thread = threading.Thread(target=create_files, args=(root / f"target/file{index}", stop))
            thread.start()
            cleanup.callback(thread.join)
        cleanup.callback(stop.set)
        for index in range(DIRECTORY_COUNT):
            os.rename(cluster.east / f"source/{index}", cluster.east / f"target/{index}")
        listings = [os.listdir(path) for path in new_paths * 2]
    if any(listing != ["marker"] for listing in listings):
        raise PromiseBroken("the file of each tmpfs", str(listings))


run_script(check)
