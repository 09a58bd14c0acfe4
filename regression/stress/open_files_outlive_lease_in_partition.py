"""With many open files, a mount that is cut off serves mapped pages for seconds after its lease has ended.

Trigger: west keeps 150,000 files open, each with one cached page, and maps 16 more. West is cut off, and east overwrites those 16.
Expected: once east's close has returned, west's mappings show the new content, block or fail (promises 2 and 4).
Actual: the supervisor drops the pages of one file at a time, and starts only at the deadline.
--control opens 1,000 files. --files COUNT sets their number.
"""

import mmap
import multiprocessing
import os
import signal
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from devcluster import DevCluster, PromiseBroken, run_script

FILE_COUNT = int(sys.argv[sys.argv.index("--files") + 1]) if "--files" in sys.argv else 150_000
CONTROL_FILE_COUNT, FILES_PER_PROCESS, MAPPED_FILE_COUNT = 1_000, 15_000, 16
# docs/reference/kernel-limits.md allows 0.2 s for locked pages.
TOLERANCE_SECONDS, PARTITION_SECONDS = 0.5, 9


def hold_files(paths: list[Path], barrier) -> None:
    output = os.open(os.devnull, os.O_WRONLY)
    with ThreadPoolExecutor(50) as executor:
        list(executor.map(lambda path: os.sendfile(output, os.open(path, os.O_RDONLY), 0, 4096), paths))
    barrier.wait()
    signal.pause()


def check(is_control: bool) -> None:
    file_count = CONTROL_FILE_COUNT if is_control else FILE_COUNT
    with DevCluster() as cluster:
        cluster.run_kivo("populate", "--region", "east", "--files", file_count, "/data")
        paths = [cluster.west / Path(directory, name).relative_to(cluster.east) for directory, _, names in os.walk(cluster.east / "data") for name in names]
        names = [f"mapped-{index}" for index in range(MAPPED_FILE_COUNT)]
        for name in names:
            (cluster.east / name).write_bytes(b"old")
        process_count = file_count // FILES_PER_PROCESS + 1
        barrier = multiprocessing.Barrier(process_count + 1)
        processes = [multiprocessing.Process(target=hold_files, args=(paths[index::process_count], barrier)) for index in range(process_count)]
        stale_seconds = dict.fromkeys(names, 0.0)

        def measure_staleness(name: str, mapping: mmap.mmap) -> None:
            with open(cluster.east / name, "r+b") as file:
                file.write(b"new")
            save_time, output = time.monotonic(), os.memfd_create("output")
            try:
                while True:
                    start_time = time.monotonic()
                    os.pwrite(output, mapping, 0)  # The kernel reads the mapping, so a failed page fault is EFAULT.
                    if os.pread(output, 3, 0) != b"old":
                        return
                    stale_seconds[name] = start_time - save_time
                    time.sleep(0.02)
            except OSError:
                return

        try:
            for process in processes:
                process.start()
            barrier.wait(300)
            mappings = [mmap.mmap(os.open(cluster.west / name, os.O_RDONLY), 3, prot=mmap.PROT_READ) for name in names]
            time.sleep(3)  # The leases of the last files are pinned after 1 s.
            assert all(mapping[:] == b"old" for mapping in mappings)
            cluster.inject_fault("partition", "west")
            threads = [threading.Thread(target=measure_staleness, args=pair, daemon=True) for pair in zip(names, mappings)]
            for thread in threads:
                thread.start()
            time.sleep(PARTITION_SECONDS)
            cluster.inject_fault("heal", "all")
            for thread in threads:
                thread.join(30)
        finally:
            for process in processes:
                process.kill()
        max_seconds = max(stale_seconds.values())
        print(f"with {file_count} open files, the last read of old content started {max_seconds:.2f} s after the save")
        if max_seconds > TOLERANCE_SECONDS:
            raise PromiseBroken("no old content after a save", f"old content for {max_seconds:.1f} s after close had returned")


run_script(check)
