"""Files whose locks two mounts of east take without a log entry."""

import fcntl
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from devcluster import DevCluster


def prepare_local_locks(cluster: DevCluster, file_count: int) -> tuple[Path, Path, list[str]]:
    """Returns one directory as east-0 and east-1 see it, and the names of its files. Both mounts have used a lock there."""
    holder_directory, waiter_directory = cluster.east / "sessions", cluster.get_mount("east-1") / "sessions"
    holder_directory.mkdir()
    names = [str(index) for index in range(file_count)]
    with ThreadPoolExecutor(32) as executor:
        list(executor.map(lambda name: (holder_directory / name).write_text("0"), [*names, "warmup"]))
    time.sleep(6)
    for directory in holder_directory, waiter_directory:
        with open(directory / "warmup") as file:
            fcntl.flock(file, fcntl.LOCK_EX)
    return holder_directory, waiter_directory, names
