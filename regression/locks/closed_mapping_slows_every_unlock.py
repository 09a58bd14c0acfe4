"""One idle mapping whose descriptor was closed makes every unlock on its mount many times slower.

Trigger: a process maps a file and closes the descriptor, as is usual after mmap; no fault.
Expected: shared flock calls on another file run at a quarter of their previous rate or more, as in mapping_slows_every_unlock.
The supervisor must not open the mapped file again for each unlock. --control keeps the descriptor open.
"""

import fcntl
import mmap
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
            with open(cluster.west / "index", "r+b") as index, mmap.mmap(index.fileno(), FILE_SIZE) as mapping:
                if not is_control:
                    index.close()
                mapping.read(1)
                rate = measure_lock_rate(lock.fileno())
        print(f"{previous_rate} and then {rate} locks a second")
        if rate * 4 < previous_rate:
            raise PromiseBroken(f"at least {previous_rate // 4} locks a second", str(rate))


run_script(check)
