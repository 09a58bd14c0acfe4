"""A hidden caller's lookup does not return while other mounts keep replacing the name by files that its mount has seen.

Trigger: the daemon has its own PID namespace, and its mount has listed a directory with stat. Three other mounts rename those
files onto `current`, one after another, for 20 s. A process opens `current` with O_CREAT, and another calls stat on absent names beside it.
Expected: no call takes 10 s. --control omits the listing. --read opens with O_RDONLY. --visible uses an ordinary mount.
--single renames from one mount only, 10 times per second. --rescan repeats the listing. --exclusive adds O_EXCL.
"""

import collections
import errno
import itertools
import os
import sys
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from devcluster import DevCluster, PromiseBroken, run_script
from extra_mount import ExtraMount

FILE_COUNT, DURATION, MAX_CALL_TIME = 750, 20, 10


def publish_files(directory: Path, names: list[str], deadline: float) -> None:
    for name in names:
        if (start := time.monotonic()) > deadline:
            return
        os.rename(directory / name, directory / "current")
        time.sleep(max(0, start + 0.1 - time.monotonic()))


def measure_calls(call: Callable[[], object], deadline: float) -> tuple[float, dict[str, int]]:
    longest_time, results = 0.0, collections.Counter[str]()
    while (start := time.monotonic()) < deadline:
        try:
            call()
            results["success"] += 1
        except OSError as error:
            results[errno.errorcode[error.errno]] += 1
        longest_time = max(longest_time, time.monotonic() - start)
        time.sleep(0.02)
    return round(longest_time, 1), dict(results)


def check(is_control: bool) -> None:
    with DevCluster("--shards", "4") as cluster, ExtraMount(cluster, is_hidden="--visible" not in sys.argv) as mount, ThreadPoolExecutor(64) as pool:
        publishers = [cluster.west] if "--single" in sys.argv else [cluster.east, cluster.west, cluster.europe]
        names = [f"version{index}" for index in range(FILE_COUNT * len(publishers) // 3)]
        (cluster.east / "site").mkdir()
        list(pool.map(lambda name: (cluster.east / "site" / name).write_text(name), ["current", *names]))
        directory, indexes = mount.path / "site", itertools.count()
        if not is_control:
            list(pool.map(Path.stat, directory.iterdir()))
        deadline = time.monotonic() + DURATION
        renames = [pool.submit(publish_files, root / "site", names[index :: len(publishers)], deadline) for index, root in enumerate(publishers)]
        calls = {
            "open": lambda: open(directory / "current", "r" if "--read" in sys.argv else "a").close(),
            "unrelated stat": lambda: (directory / f"unrelated{next(indexes)}").exists(),
        }
        if "--rescan" in sys.argv:
            calls["listing"] = lambda: [path.exists() for path in directory.iterdir() if path.name != "current"]
        if "--exclusive" in sys.argv:
            calls["open"] = lambda: open(directory / "current", "x").close()
        futures = {name: pool.submit(measure_calls, call, deadline) for name, call in calls.items()}
        results = {name: future.result() for name, future in futures.items()}
        for future in renames:
            future.result()
    print(results)
    if any(longest_time >= MAX_CALL_TIME for longest_time, _ in results.values()):
        raise PromiseBroken(f"each call to take under {MAX_CALL_TIME} s", str(results))


run_script(check)
