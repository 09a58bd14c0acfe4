"""Trigger: a mount with 500 ms of delay keeps appending to a log, and west renames that log over a file in another shard.
Expected: the rename recalls the write lease once and returns within 30 s.
Actual: it retries until the appender stops: each recall takes over 1 s, so recovery aborts the other shard's intent first.
With --control the replaced file is in the log's shard, with the same delay.
"""

import os
import threading
import time
from pathlib import Path

from devcluster import DevCluster, PromiseBroken, run_script

LOAD_SECONDS = 60
LIMIT_SECONDS = 30
SHARD_SHIFT = 56


def append_lines(path: Path, stop_event: threading.Event) -> None:
    with open(path, "ab", buffering=0) as file:
        while not stop_event.wait(0.01):
            file.write(b"line\n")


def check(is_control: bool) -> None:
    with DevCluster("--shards", "4") as cluster:
        logs = cluster.west / "logs"
        logs.mkdir()
        # Numeric names are spread over the shards.
        for number in range(10, 100):
            archive = logs / str(number)
            archive.mkdir()
            if (archive.stat().st_ino >> SHARD_SHIFT == logs.stat().st_ino >> SHARD_SHIFT) == is_control:
                break
        else:
            raise RuntimeError("no archive directory has the required shard")
        (logs / "app.log").write_bytes(b"")
        (archive / "app.log").write_bytes(b"older lines\n")
        cluster.inject_fault("delay", "europe-0", "500ms")
        stop_event = threading.Event()
        appender = threading.Thread(target=append_lines, args=(cluster.europe / "logs/app.log", stop_event), daemon=True)
        appender.start()
        time.sleep(10)
        stop_timer = threading.Timer(LOAD_SECONDS, stop_event.set)
        stop_timer.start()
        start_time = time.monotonic()
        try:
            os.rename(logs / "app.log", archive / "app.log")
        finally:
            duration = time.monotonic() - start_time
            stop_timer.cancel()
            stop_event.set()
            appender.join(20)
        print(f"the rename returned after {duration:.1f} s")
        if duration > LIMIT_SECONDS:
            raise PromiseBroken(
                f"the rename to return within {LIMIT_SECONDS} s", f"{duration:.1f} s; the appender stopped at {LOAD_SECONDS} s"
            )


run_script(check)
