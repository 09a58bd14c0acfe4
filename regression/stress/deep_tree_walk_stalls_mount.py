"""Trigger: one process holds a directory open at a depth of 24,000, as `find` or `rm -r` does in the tree of a runaway recursion.
Promise: no call waits over 30 s. The depth of a tree has no stated limit, and known-issues.md advises `rm -r` for such trees.
Expected: another process of that mount keeps saving files in another directory.
Actual: the daemon starts a goroutine for each ancestor, each builds its path under one mutex, and every request waits for that mutex.
The mount misses its recalls, its leases expire, and that starts all goroutines again.
It is intermittent: in two of four runs, the longest wait was 11 and 16 s. The control descends 1,000 levels.
"""

import multiprocessing
import os
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from devcluster import DevCluster, PromiseBroken, run_script

SEGMENT_COUNT, SEGMENT_DEPTH = 24, 1000
BUILDING_MOUNT_COUNT = 6
OBSERVATION_TIME, MAX_WAIT = 100, 30


def descend_tree(top: Path, depth: int, creates_directories: bool) -> int:
    descriptor = os.open(top, os.O_RDONLY)
    for _ in range(depth):
        if creates_directories:
            os.mkdir("d", dir_fd=descriptor)
        child = os.open("d", os.O_RDONLY | os.O_DIRECTORY, dir_fd=descriptor)
        os.close(descriptor)
        descriptor = child
    return descriptor


def hold_directory(top: Path, depth: int) -> None:
    descend_tree(top, depth, creates_directories=False)
    time.sleep(OBSERVATION_TIME)


def create_tree(cluster: DevCluster) -> None:
    """Creates SEGMENT_COUNT chains of directories, and moves each to the end of the next."""

    def create_chain(index: int) -> None:
        top = cluster.get_mount(f"east-{index % BUILDING_MOUNT_COUNT}") / f"tree/{index}"
        top.mkdir(parents=True)
        os.close(descend_tree(top, SEGMENT_DEPTH, creates_directories=True))

    with ThreadPoolExecutor(SEGMENT_COUNT) as executor:
        list(executor.map(create_chain, range(SEGMENT_COUNT)))
    # A rename's time grows with the leases on the tree, so each uses a mount that then returns them.
    for index in range(BUILDING_MOUNT_COUNT):
        cluster.inject_fault("stop", f"east-{index}")
    chain = "/".join(["d"] * SEGMENT_DEPTH)
    for index in range(1, SEGMENT_COUNT):
        cluster.inject_fault("start", "east-0")
        os.rename(cluster.east / f"tree/{index - 1}", cluster.east / f"tree/{index}/{chain}/d")
        cluster.inject_fault("stop", "east-0")


def check(is_control: bool) -> None:
    with DevCluster("--shards", "1", "--mounts-per-region", str(BUILDING_MOUNT_COUNT), "--rtt", "east-west=2ms,east-europe=4ms,west-europe=5ms") as cluster:
        create_tree(cluster)
        print("the tree is complete", flush=True)
        (cluster.west / "uploads").mkdir()
        depth = SEGMENT_DEPTH * (1 if is_control else SEGMENT_COUNT)
        walker = multiprocessing.Process(target=hold_directory, args=(cluster.west / f"tree/{SEGMENT_COUNT - 1}", depth))
        walker.start()
        longest_wait, deadline = 0.0, time.monotonic() + (15 if is_control else OBSERVATION_TIME)
        try:
            while time.monotonic() < deadline and longest_wait < MAX_WAIT:
                start_time = time.monotonic()
                saver = threading.Thread(target=(cluster.west / "uploads" / str(start_time)).write_bytes, args=(b"content",), daemon=True)
                saver.start()
                saver.join(MAX_WAIT)
                longest_wait = max(longest_wait, time.monotonic() - start_time)
                time.sleep(0.2)
        finally:
            walker.kill()
            cluster.inject_fault("kill", "west-0")
        print(f"the longest save took {longest_wait:.1f} s")
        if longest_wait >= MAX_WAIT:
            raise PromiseBroken(f"every save within {MAX_WAIT} s", "one that had not returned by then")


run_script(check)
