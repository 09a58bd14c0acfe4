"""A mount that only reads a mapping of an O_RDWR descriptor discards a paused mount's buffered append.

Trigger: europe-0 appends and is paused for about 4 s. East reads a private read-only mapping. --control opens it with O_RDONLY.
Expected: europe's fsync succeeds, since the file is unchanged.
"""

import mmap
import os
import time

from devcluster import DevCluster, PromiseBroken, run_script


def check(is_control: bool) -> None:
    with DevCluster("--shards", "1") as cluster:
        (cluster.east / "log").write_bytes(b"first\n")
        writer = os.open(cluster.europe / "log", os.O_WRONLY | os.O_APPEND)
        os.write(writer, b"second\n")
        cluster.inject_fault("pause", "europe-0")
        time.sleep(3.5)
        mapping = mmap.mmap(os.open(cluster.east / "log", os.O_RDONLY if is_control else os.O_RDWR), 0, mmap.MAP_PRIVATE, mmap.PROT_READ)
        mapping.read()
        cluster.inject_fault("resume", "europe-0")
        try:
            os.fsync(writer)
        except OSError as error:
            raise PromiseBroken("a successful fsync", error.strerror) from error


run_script(check)
