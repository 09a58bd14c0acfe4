"""Mounts that only read one file through mappings livelock, if they have it open with O_RDWR.

Trigger: a process on each of two mounts opens a saved file with O_RDWR, maps it PROT_READ with MADV_RANDOM, and passes
5,000 bytes of the mapping to pwrite(2), in a loop. Nobody changes the file, and there is no fault.
Expected: each pwrite returns within 30 s.
Actual: not even the first one returns, on either mount. Without MADV_RANDOM (--no-advice) it is a race.
The control opens the file with O_RDONLY.
"""

import mmap
import multiprocessing
import os
import sys
import time
from pathlib import Path

from devcluster import DevCluster, PromiseBroken, run_script

DURATION, TIMEOUT = 35, 30


def copy_ranges(path: Path, flags: int, progress) -> None:
    """Stores the number of copies, the end time of the last one and the longest duration in progress."""
    mapping = mmap.mmap(os.open(path, flags), 0, prot=mmap.PROT_READ)
    if "--no-advice" not in sys.argv:
        mapping.madvise(mmap.MADV_RANDOM)
    view = memoryview(mapping)[70_000:75_000]
    destination = os.memfd_create("copy")
    time.sleep(1)
    while True:
        start = time.monotonic()
        os.pwrite(destination, view, 0)
        progress[:] = progress[0] + 1, time.monotonic(), max(progress[2], time.monotonic() - start)
        time.sleep(0.01)


def check(is_control: bool) -> None:
    with DevCluster("--shards", "4") as cluster:
        longest, mounts = 0.0, [cluster.west, cluster.europe]
        (cluster.east / "file").write_bytes(os.urandom(120_000))
        progress = [multiprocessing.RawArray("d", [0, time.monotonic() + 1, 0]) for _ in mounts]
        flags = os.O_RDONLY if is_control else os.O_RDWR
        readers = [multiprocessing.Process(target=copy_ranges, args=(mount / "file", flags, shared)) for mount, shared in zip(mounts, progress)]
        for reader in readers:
            reader.start()
        time.sleep(DURATION)
        for mount, (count, end, duration) in zip(mounts, progress):
            duration = max(duration, time.monotonic() - end)
            longest = max(longest, duration)
            print(f"{mount.name}: {count:.0f} copies, the longest in {duration:.2f} s", flush=True)
        for reader in readers:
            reader.kill()
        for reader in readers:
            reader.join()
        if longest > TIMEOUT:
            raise PromiseBroken(f"each copy within {TIMEOUT} s", f"one of {longest:.1f} s or more")


run_script(check)
