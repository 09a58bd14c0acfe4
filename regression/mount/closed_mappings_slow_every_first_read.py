"""Each file that had a mapped store in the last 10 minutes slows the first read of every new process or thread.

Trigger: no fault. Files are created, mapped, stored to, rewritten by another mount, closed and unlinked, like a shared SQLite WAL
index. Then `cat` reads an unrelated file through an O_RDWR descriptor, whose reads are direct.
Expected: about the same time as before. --control uses pwrite instead of a store.
"""

import mmap
import os
import statistics
import subprocess
import time
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from pathlib import Path

from devcluster import DevCluster, PromiseBroken, run_script

FILE_COUNT = 2500
READER_COUNT = 16


def write_file(path: Path, is_mapped: bool) -> None:
    with open(path, "w+b", buffering=0) as file:
        file.write(b"0" * 4096)
        if is_mapped:
            with mmap.mmap(file.fileno(), 4096) as mapping:
                mapping[0] = 1
                (path.parent.with_name("west-0") / path.name).write_bytes(b"west")
        else:
            os.pwrite(file.fileno(), b"1", 0)
            (path.parent.with_name("west-0") / path.name).write_bytes(b"west")
    path.unlink()


def measure_read(path: Path) -> float:
    start_time = time.monotonic()
    subprocess.run(["bash", "-c", 'cat <> "$0"', path], stdout=subprocess.DEVNULL, check=True)
    return time.monotonic() - start_time


def check(is_control: bool) -> None:
    with DevCluster("--shards", "4", "--rtt", "east-west=4ms,east-europe=6ms,west-europe=6ms") as cluster:
        path = cluster.east / "text"
        path.write_text("text")
        time_before = statistics.median(measure_read(path) for _ in range(3))
        with ProcessPoolExecutor(32) as pool:
            list(pool.map(write_file, [cluster.east / str(index) for index in range(FILE_COUNT)], [not is_control] * FILE_COUNT, chunksize=10))
        time_after = statistics.median(measure_read(path) for _ in range(3))
        print(f"cat: {time_before:.3f} s before, {time_after:.3f} s after", flush=True)
        with ThreadPoolExecutor(READER_COUNT) as pool:
            print(f"slowest of {READER_COUNT} at once: {max(pool.map(measure_read, [path] * READER_COUNT)):.3f} s")
        if time_after > 10 * time_before + 0.5:
            raise PromiseBroken(f"cat to take about {time_before:.3f} s", f"{time_after:.3f} s")


run_script(check)
