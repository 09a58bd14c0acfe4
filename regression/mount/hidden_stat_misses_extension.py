"""stat returns an old size after another region has seen the new one.

Trigger: a caller outside the daemon's PID namespace extends a file with truncate. It runs at nice 19 beside one busy
process, so it wakes over 1 ms after its reply. Other processes call stat in west, and then on the caller's mount.
Expected: the second stat never returns a smaller size than the first.
With --control the daemon sees its callers. --fallocate extends with posix_fallocate, and --visible keeps callers visible.
"""

import multiprocessing
import os
import sys
import time
from pathlib import Path

from devcluster import DevCluster, PromiseBroken, run_script
from extra_mount import ExtraMount

DURATION = 25


def run_busy_loop(cpu: int, deadline: float) -> None:
    os.sched_setaffinity(0, {cpu})
    while time.monotonic() < deadline:
        pass


def extend_file(path: Path, cpu: int, deadline: float) -> None:
    os.sched_setaffinity(0, {cpu})
    os.nice(19)
    size = 0
    descriptor = os.open(path, os.O_WRONLY) if "--fallocate" in sys.argv else None
    while time.monotonic() < deadline:
        size += 100
        if descriptor is None:
            os.truncate(path, size)
        else:
            os.posix_fallocate(descriptor, 0, size)
        time.sleep(0.02)


def compare_sizes(remote_path: Path, local_path: Path, deadline: float, results: multiprocessing.Queue) -> None:
    stale_pairs, remote_size = set(), 0
    while time.monotonic() < deadline:
        remote_size = remote_path.stat().st_size
        local_size = local_path.stat().st_size
        if local_size < remote_size:
            stale_pairs.add((remote_size, local_size))
        time.sleep(0.001)
    results.put((remote_size // 100, sorted(stale_pairs)))


def check(is_control: bool) -> None:
    with DevCluster() as cluster, ExtraMount(cluster, is_hidden=not is_control and "--visible" not in sys.argv) as mount:
        names = [f"file-{index}" for index in range(4)]
        for name in names:
            (mount.path / name).touch()
        cpu, deadline, results = max(os.sched_getaffinity(0)), time.monotonic() + DURATION, multiprocessing.Queue()
        processes = [multiprocessing.Process(target=run_busy_loop, args=(cpu, deadline))]
        for name in names:
            processes.append(multiprocessing.Process(target=extend_file, args=(mount.path / name, cpu, deadline)))
            processes.append(multiprocessing.Process(target=compare_sizes, args=(cluster.west / name, mount.path / name, deadline, results)))
        for process in processes:
            process.start()
        outcomes = [results.get(timeout=DURATION + 60) for _ in names]
        for process in processes:
            process.join()
        extension_count = sum(count for count, _ in outcomes)
        stale_pairs = [pair for _, pairs in outcomes for pair in pairs]
        print(f"{len(stale_pairs)} of {extension_count} extensions had a stale stat")
        if stale_pairs:
            raise PromiseBroken(f"st_size of at least {stale_pairs[0][0]}, as west returned earlier", str(stale_pairs[0][1]))


run_script(check)
