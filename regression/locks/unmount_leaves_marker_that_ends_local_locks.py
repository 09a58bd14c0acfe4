"""Trigger: europe-0 holds shared flock on 300 files for 1 s, so most have markers and no claim. It closes them and is unmounted at once.
There is no fault. europe-1 then takes shared locks on 20 of those files, in four rounds that are 3 s apart.
Expected: in some round, most locks take no round trip between regions, because only one region locks these files.
In the control europe-0 is unmounted 3 s later, when its leases have returned.
"""

import fcntl
import os
import statistics
import time
from concurrent.futures import ThreadPoolExecutor

from devcluster import DevCluster, PromiseBroken, run_script

FILE_COUNT = 300
# The round trip from europe to the nearest region is 70 ms.
MAX_LOCAL_LATENCY = 0.035


def measure_lock(path):
    with open(path) as file:
        start_time = time.monotonic()
        fcntl.flock(file, fcntl.LOCK_SH)
        return time.monotonic() - start_time


def check(is_control):
    with DevCluster("--shards", "1", "--mounts-per-region", "2") as cluster:
        first, second = (cluster.get_mount(f"europe-{index}") / "jobs" for index in range(2))
        first.mkdir()
        names = [str(index) for index in range(FILE_COUNT)]
        list(ThreadPoolExecutor(32).map(lambda name: (first / name).write_text("0"), [*names, "other"]))
        time.sleep(6)
        for directory in first, second:
            measure_lock(directory / "other")
        holders = [os.open(first / name, os.O_RDONLY) for name in names]
        for holder in holders:
            fcntl.flock(holder, fcntl.LOCK_SH)
        time.sleep(1)
        for holder in holders:
            os.close(holder)
        if is_control:
            time.sleep(3)
        cluster.inject_fault("stop", "europe-0")
        latencies = []
        for _ in range(4):
            time.sleep(3)
            latencies.append(statistics.median(measure_lock(second / name) for name in names[-20:]))
        # A busy machine can slow a round down, but cannot make a round trip look local.
        if (latency := min(latencies)) > MAX_LOCAL_LATENCY:
            raise PromiseBroken("locks without a round trip", f"a median of {latency * 1000:.0f} ms")


run_script(check)
