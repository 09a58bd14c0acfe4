"""A `touch` lowers the mtime that another mount's later save has set.

Trigger: europe touches a shared log (utimensat with UTIME_NOW) while its links are down for 2 s. East appends one second later and closes.
Promise: stat never returns older attributes than an earlier call. The touch names no time, and takes effect after the append.
Expected: after both calls, the mtime is not earlier than the one that stat has shown between them.
With --no-fault there is no partition: europe touches the file 60 times while east appends, and west compares successive results of stat.
Control: no partition. With --no-fault, europe appends instead.
"""

import os
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from devcluster import DevCluster, PromiseBroken, run_script


def append_record(path: Path) -> None:
    with open(path, "ab", buffering=0) as log:
        log.write(b"record\n")


def check_partition(cluster: DevCluster, is_control: bool) -> None:
    descriptor = os.open(cluster.europe / "log", os.O_RDONLY)
    os.fstat(descriptor)
    if not is_control:
        cluster.inject_fault("partition", "europe")
    toucher = threading.Thread(target=os.utime, args=(descriptor,))
    toucher.start()
    time.sleep(1)
    append_record(cluster.east / "log")
    earlier = os.stat(cluster.west / "log")
    cluster.inject_fault("heal", "all")
    toucher.join(60)
    os.close(descriptor)
    later = os.stat(cluster.west / "log")
    if later.st_mtime_ns < earlier.st_mtime_ns:
        raise PromiseBroken("an mtime that does not decrease", f"one that is {earlier.st_mtime - later.st_mtime:.3f} s earlier")


def check_race(cluster: DevCluster, is_control: bool) -> None:
    change = append_record if is_control else os.utime
    with ThreadPoolExecutor(2) as pool:
        changes = pool.submit(lambda: [change(cluster.europe / "log") for _ in range(60)])

        def repeat_appends() -> None:
            while not changes.done():
                append_record(cluster.east / "log")

        appends = pool.submit(repeat_appends)
        times = []
        while not changes.done():
            times.append(os.stat(cluster.west / "log").st_mtime_ns)
            time.sleep(0.005)
        changes.result(), appends.result()
    decreases = [earlier - later for earlier, later in zip(times, times[1:]) if later < earlier]
    if decreases:
        raise PromiseBroken("an mtime that does not decrease", f"{len(decreases)} decreases of up to {max(decreases) / 1e6:.0f} ms")


def check(is_control: bool) -> None:
    with DevCluster("--shards", "4") as cluster:
        (cluster.east / "log").write_text("first\n")
        (check_race if "--no-fault" in sys.argv else check_partition)(cluster, is_control)


run_script(check)
