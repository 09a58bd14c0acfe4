"""Saves that the scripts about racing creates share."""

import os
import threading
import time
from pathlib import Path

from devcluster import DevCluster

CREATE_FLAGS = os.O_WRONLY | os.O_CREAT | os.O_TRUNC


def save_file(path: Path, content: bytes, flags: int) -> None:
    descriptor = os.open(path, flags, 0o644)
    os.write(descriptor, content)
    os.fsync(descriptor)
    os.close(descriptor)


def share_directory(cluster: DevCluster) -> None:
    """Adds names from all regions until the directory is shared, as an upload or spool directory is."""
    (cluster.east / "uploads").mkdir()
    deadline = time.monotonic() + 12

    def add_names(mount: Path) -> None:
        index = 0
        while time.monotonic() < deadline:
            save_file(mount / "uploads" / f"{mount.name}-{threading.get_ident()}-{index}", b"x", CREATE_FLAGS)
            index += 1

    threads = [threading.Thread(target=add_names, args=(mount,)) for mount in (cluster.east, cluster.west, cluster.europe) * 2]
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join()
