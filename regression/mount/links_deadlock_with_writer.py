"""link and rename deadlock with a mount that is writing the file. No fault is needed.

Trigger: west calls pwrite on 16 files that are open with O_RDWR. West and europe each link every file into one of three directories,
rename the link to an absent name and remove it, for 30 s.
Expected: no call waits 35 s. Actual: writes, links and renames hang. --control runs no writers.
Variants: --write-only, --one-directory, --one-shard, and --one-linker, in which only europe changes names.
"""

import mmap
import multiprocessing
import os
import random
import sys
import time
from pathlib import Path

from devcluster import DevCluster, PromiseBroken, run_script

DURATION, TIMEOUT, FILE_COUNT = 30, 35, 16
DIRECTORY_COUNT = 1 if "--one-directory" in sys.argv else 3


def write_file(path: Path, end_time: float) -> None:
    descriptor = os.open(path, os.O_WRONLY if "--write-only" in sys.argv else os.O_RDWR)
    mapping = mmap.mmap(descriptor, 4096) if "--mapped" in sys.argv else None
    while time.monotonic() < end_time:
        if mapping:
            mapping[:8] = os.urandom(8)
        else:
            os.pwrite(descriptor, os.urandom(8), 0)
        time.sleep(0.01)


def link_file(mount: Path, index: int, end_time: float) -> None:
    while time.monotonic() < end_time:
        link = mount / f"links-{index}-{random.randrange(DIRECTORY_COUNT)}" / mount.name
        os.link(mount / f"links-{index}-0/file", link)
        link.rename(f"{link}.renamed").unlink()


def check(is_control: bool) -> None:
    with DevCluster("--shards", "1" if "--one-shard" in sys.argv else "4") as cluster:
        for index in range(FILE_COUNT):
            for directory in range(DIRECTORY_COUNT):
                (cluster.east / f"links-{index}-{directory}").mkdir()
            (cluster.east / f"links-{index}-0/file").write_bytes(bytes(4096))
        end_time, processes = time.monotonic() + DURATION, []
        for index in range(FILE_COUNT):
            if not is_control:
                processes.append(multiprocessing.Process(target=write_file, args=(cluster.west / f"links-{index}-0/file", end_time)))
            for mount in (cluster.europe,) if "--one-linker" in sys.argv else (cluster.west, cluster.europe):
                processes.append(multiprocessing.Process(target=link_file, args=(mount, index, end_time)))
        for process in processes:
            process.start()
        for process in processes:
            process.join(max(0, end_time + TIMEOUT - time.monotonic()))
        if blocked := [process for process in processes if process.is_alive()]:
            recalled_count = cluster.run_kivo("locks").stdout.count("recalled")
            for process in blocked:
                process.kill()
            raise PromiseBroken(f"no call to wait {TIMEOUT} s", f"{len(blocked)} blocked processes and {recalled_count} recalled leases")
        assert not any(process.exitcode for process in processes)


run_script(check)
