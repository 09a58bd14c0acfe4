"""A name that is created below a mount point must be in the mounted file system.

Trigger: west has a tmpfs at source/N/cache. East moves source/N to target/N. While other threads on west create files in target
(no renames), west's first call on the new path is mkdir, symlink or mknod of target/N/cache/name.
Expected: the name is in the tmpfs. --control calls stat on the new path first.
"""

import contextlib
import itertools
import os
import threading
import time
from pathlib import Path

from devcluster import DevCluster, PromiseBroken, run_script

OPERATIONS = {"mkdir": os.mkdir, "symlink": lambda path: os.symlink("value", path), "mknod": os.mknod}
ROUND_COUNT = 6


def create_files(prefix: Path, stop: threading.Event) -> None:
    for index in itertools.takewhile(lambda _: not stop.is_set(), itertools.count()):
        Path(f"{prefix}-{index}").touch(exist_ok=False)


def check(is_control: bool) -> None:
    failures = []
    with DevCluster("--shards", "4") as cluster, contextlib.ExitStack() as cleanup:
        (cluster.east / "target").mkdir()
        stop = threading.Event()
        for index in range(int(os.environ.get("THREAD_COUNT", 2))):
            thread = threading.Thread(target=create_files, args=(cluster.west / f"target/file{index}", stop))
            thread.start()
            cleanup.callback(thread.join)
        cleanup.callback(stop.set)
        for index, operation in zip(range(ROUND_COUNT), itertools.cycle(OPERATIONS)):
            old_path, new_path = (cluster.west / f"{parent}/{index}/cache" for parent in ("source", "target"))
            old_path.mkdir(parents=True)
            cluster.run_command("mount", "-t", "tmpfs", "tmpfs", old_path)
            (old_path / "marker").touch()
            os.rename(cluster.east / f"source/{index}", cluster.east / f"target/{index}")
            if is_control:
                new_path.stat()
            OPERATIONS[operation](new_path / "name")
            local_names, volume_names = sorted(os.listdir(new_path)), os.listdir(cluster.east / f"target/{index}/cache")
            if local_names != ["marker", "name"] or volume_names:
                failures.append(f"{operation}: west lists {local_names}, east lists {volume_names}")
            cluster.run_command("umount", new_path, check=False)
            # The daemon allows each thread one unconfirmed move.
            time.sleep(float(os.environ.get("ROUND_DELAY", 1)))
    if failures:
        raise PromiseBroken("each name in the tmpfs", f"{len(failures)} failures in {ROUND_COUNT} rounds: {failures}")


run_script(check)
