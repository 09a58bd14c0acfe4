"""On a full volume, one write waits a minute for ENOSPC, and reads and truncations of its file wait with it.

Trigger: no fault. The volume is full, and a deleted file of 16 MiB is still open. East appends to a saved log. While that call waits,
east reads the log, and west truncates a second log to which east appends.
Promises (docs/design/storage.md): on a full volume "reads, renames, truncations and deletions keep working"; (docs/semantics.md, Failures),
which lists the calls that can wait over 30 s.
Expected: each call returns within 30 s, and neither the read nor the truncation waits for its append.
Control: the open file is not deleted.
"""

import contextlib
import errno
import os
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor, wait
from pathlib import Path

from devcluster import DevCluster, PromiseBroken, run_script

TIMEOUT = 30
# An append that takes longer has waited for space.
MIN_SPACE_WAIT = 12


def fill_volume(directory: Path, size: int) -> None:
    for index in range(64):
        try:
            (directory / f"file-{size}-{index}").write_bytes(os.urandom(size))
        except OSError as error:
            if error.errno != errno.ENOSPC:
                raise
            return
    raise RuntimeError(f"the volume accepted 64 files of {size} bytes")


def append_record(path: Path) -> None:
    with contextlib.suppress(OSError), path.open("ab", buffering=0) as log:
        log.write(os.urandom(1000 << 10))


def measure_duration(call: Callable[[], object]) -> float:
    start_time = time.monotonic()
    call()
    return time.monotonic() - start_time


def check(is_control: bool) -> None:
    with DevCluster("--shards", "2", "--capacity", "128MiB") as cluster, ThreadPoolExecutor(8) as pool:
        names = ("read.log", "truncated.log")
        for name in names:
            (cluster.east / name).write_text("saved record\n")
        (cluster.east / "held").write_bytes(os.urandom(16 << 20))
        for size in (16 << 20, 512 << 10):
            fill_volume(cluster.europe, size)
        with (cluster.east / "held").open("rb"):
            if not is_control:
                (cluster.east / "held").unlink()
            time.sleep(12)  # Every mount learns within 10 s that the volume is nearly full.
            calls = {f"append to {name}": pool.submit(measure_duration, lambda name=name: append_record(cluster.east / name)) for name in names}
            time.sleep(2)
            calls["read"] = pool.submit(measure_duration, (cluster.east / "read.log").read_bytes)
            calls["truncate"] = pool.submit(measure_duration, lambda: os.truncate(cluster.west / "truncated.log", 0))
            wait([calls["read"], calls["truncate"]], 130)
            is_append_waiting = not all(call.done() for call in calls.values())
            durations = {name: round(call.result(130), 1) for name, call in calls.items()}
        print(durations)
        if slow := {name: duration for name, duration in durations.items() if duration > TIMEOUT}:
            raise PromiseBroken(f"each call to return within {TIMEOUT} s", f"{slow}")
        if not is_append_waiting and min(durations[f"append to {name}"] for name in names) > MIN_SPACE_WAIT:
            raise PromiseBroken("the read and the truncation to overtake the appends", f"{durations}")


run_script(check)
