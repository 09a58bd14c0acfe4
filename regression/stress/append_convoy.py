"""One cross-shard link turns the appenders of a shared log into a permanent convoy.

Trigger: MOUNTS_PER_REGION mounts in each region append 100-byte records to one file (open, write, close). One mount makes a
single hard link to it in a directory of another shard. With --large-record it appends 1,000 KiB once instead. No fault.
Expected: 20 s later, appends are about as fast as before.
Actual: each takes seconds, for as long as the appenders run. The control leaves out the link.
"""

import multiprocessing
import os
import statistics
import sys
import time
from pathlib import Path

from devcluster import DevCluster, PromiseBroken, run_script

MOUNTS_PER_REGION = int(os.environ.get("MOUNTS_PER_REGION", "12"))
PAUSE = float(os.environ.get("PAUSE", "0.02"))
TRIGGER_TIME, DURATION = 12, 42
SHARD_SHIFT = 56


def append_record(path: Path, size: int) -> None:
    descriptor = os.open(path, os.O_WRONLY | os.O_APPEND)
    os.write(descriptor, b"x" * size)
    os.close(descriptor)


def append_records(path: Path, origin: float) -> list[tuple[float, float]]:
    """Returns the end time and the duration of each append."""
    samples = []
    while (start := time.monotonic()) < origin + DURATION:
        append_record(path, 100)
        samples.append((time.monotonic() - origin, time.monotonic() - start))
        time.sleep(PAUSE)
    return samples


def check(is_control: bool) -> None:
    with DevCluster("--shards", "4", "--mounts-per-region", str(MOUNTS_PER_REGION)) as cluster:
        (cluster.east / "log").write_bytes(b"")
        for number in range(10, 100):  # Numeric names are spread over the shards.
            archive = cluster.europe / str(number)
            archive.mkdir()
            if archive.stat().st_ino >> SHARD_SHIFT != (cluster.east / "log").stat().st_ino >> SHARD_SHIFT:
                break
        paths = [cluster.get_mount(f"{region}-{index}") / "log" for region in ("east", "west", "europe") for index in range(MOUNTS_PER_REGION)]
        with multiprocessing.Pool(len(paths)) as pool:
            origin = time.monotonic()
            results = pool.starmap_async(append_records, [(path, origin) for path in paths], 1)
            time.sleep(TRIGGER_TIME)
            if not is_control and "--large-record" in sys.argv:
                append_record(paths[-1], 1000 << 10)
            elif not is_control:
                os.link(cluster.europe / "log", archive / "link")
            samples = sum(results.get(DURATION + 120), [])
        for start in range(0, DURATION, 3):
            durations = [duration for end, duration in samples if start <= end < start + 3] or [0]
            print(f"{start:2} s: {len(durations) / 3:6.1f} appends/s, median {statistics.median(durations):.2f} s, max {max(durations):.2f} s")
        before = statistics.median(duration for end, duration in samples if 4 < end < TRIGGER_TIME)
        after = statistics.median(duration for end, duration in samples if end > DURATION - 10)
        if after > 3 * before:
            raise PromiseBroken(f"appends of about {before:.2f} s, 20 s after the trigger", f"a median of {after:.2f} s")


run_script(check)
