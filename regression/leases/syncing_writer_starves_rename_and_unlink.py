"""Trigger: with no fault, four threads on europe keep writing 16 KiB to a file and calling fsync, while another mount renames or unlinks it.
Expected: rename and unlink return within 30 s.
Actual: they wait until the writer stops, because each upload locks the inode before the blocked operation is proposed again.
With --control the records have 1 KiB, so they travel in the log and lock nothing.
"""

import os
import random
import threading
import time
from collections.abc import Callable
from pathlib import Path

from devcluster import DevCluster, PromiseBroken, run_script

LOAD_SECONDS = 60
LIMIT_SECONDS = 30


def write_records(path: Path, record_size: int, stop_event: threading.Event) -> None:
    with open(path, "r+b", buffering=0) as file:
        while not stop_event.wait(random.uniform(0, 0.01)):
            os.pwrite(file.fileno(), os.urandom(record_size), random.randrange(64) * record_size)
            os.fsync(file.fileno())


def check(is_control: bool) -> None:
    with DevCluster("--shards", "4", "--mounts-per-region", "2") as cluster:
        neighbor = cluster.get_mount("europe-1")
        calls: dict[str, Callable[[str], None]] = {
            "rename-on-west": lambda name: os.rename(cluster.west / name / "log", cluster.west / name / "log.1"),
            "unlink-on-east": lambda name: os.unlink(cluster.east / name / "log"),
            "rename-in-same-region": lambda name: os.rename(neighbor / name / "log", neighbor / name / "log.1"),
        }
        durations: dict[str, float] = {}

        def time_call(name: str) -> None:
            start_time = time.monotonic()
            calls[name](name)
            durations[name] = time.monotonic() - start_time

        stop_event = threading.Event()
        writers = []
        for name in calls:
            (cluster.europe / name).mkdir()
            (cluster.europe / name / "log").write_bytes(b"")
            arguments = (cluster.europe / name / "log", 1024 if is_control else 16384, stop_event)
            writers += [threading.Thread(target=write_records, args=arguments, daemon=True) for _ in range(4)]
        for writer in writers:
            writer.start()
        time.sleep(3)
        callers = [threading.Thread(target=time_call, args=(name,), daemon=True) for name in calls]
        for caller in callers:
            caller.start()
        deadline = time.monotonic() + LOAD_SECONDS
        for caller in callers:
            caller.join(max(0, deadline - time.monotonic()))
        stop_event.set()
        for thread in writers + callers:
            thread.join(20)
        results = ", ".join(f"{name} after {durations.get(name, float('inf')):.1f} s" for name in calls)
        print(results)
        if any(durations.get(name, float("inf")) > LIMIT_SECONDS for name in calls):
            raise PromiseBroken(
                f"each call to return within {LIMIT_SECONDS} s", f"{results}; the writers stopped at {LOAD_SECONDS} s"
            )


run_script(check)
