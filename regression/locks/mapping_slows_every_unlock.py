"""One idle shared mapping makes every unlock on its mount many times slower, also of a shared lock on another file.

Trigger: a process keeps a writable mapping, as an idle SQLite connection in WAL mode does, and stores nothing; no fault.
Expected: shared flock calls on another file run at a quarter of their previous rate or more, since nothing is unsaved.
Actual: each unlock waits for a write-back of every mapping. --control maps nothing. --read only reads a file that is open for writing.
"""

import fcntl
import mmap
import os
import sys
import time

from devcluster import DevCluster, PromiseBroken, run_script

FILE_SIZE = 32768


def measure_lock_rate(descriptor: int) -> int:
    """Returns the highest number of locks in one of three seconds."""
    counts = []
    for _ in range(3):
        deadline, count = time.monotonic() + 1, 0
        while time.monotonic() < deadline:
            fcntl.flock(descriptor, fcntl.LOCK_SH)
            fcntl.flock(descriptor, fcntl.LOCK_UN)
            count += 1
        counts.append(count)
    return max(counts)


def check(is_control: bool) -> None:
    with DevCluster("--shards", "4") as cluster:
        (cluster.west / "index").write_bytes(bytes(FILE_SIZE))
        with open(cluster.west / "lock", "wb") as lock:
            previous_rate = measure_lock_rate(lock.fileno())
            with open(cluster.west / "index", "r+b") as index:
                if "--read" in sys.argv:
                    os.pread(index.fileno(), FILE_SIZE, 0)
                elif not is_control:
                    mapping = mmap.mmap(index.fileno(), FILE_SIZE)
                    mapping.read(1)
                rate = measure_lock_rate(lock.fileno())
                if "--read" not in sys.argv and not is_control:
                    mapping.close()
        print(f"{previous_rate} and then {rate} locks a second")
        if rate * 4 < previous_rate:
            raise PromiseBroken(f"at least {previous_rate // 4} locks a second", str(rate))


run_script(check)
