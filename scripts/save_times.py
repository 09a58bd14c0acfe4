#!/usr/bin/env python3
"""Times saves of new files on a mount, by their number of write calls. A save is open with O_CREAT and O_TRUNC, the writes, and close."""

import argparse
import os
import statistics
import tempfile
import time
from pathlib import Path

WARMUP_SECONDS = 10


def time_save(path: Path, parts: list[bytes]) -> float:
    start_time = time.perf_counter()
    with open(path, "wb", buffering=0) as file:
        for part in parts:
            file.write(part)
    return time.perf_counter() - start_time


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("mount", type=Path, help="a directory on the mount; the files stay in a new subdirectory")
    parser.add_argument("--size", type=int, default=20_000, help="bytes per file")
    parser.add_argument("--writes", type=int, nargs="+", default=[1, 2, 20], help="write calls per file")
    parser.add_argument("--count", type=int, default=100, help="saves for each value of --writes")
    options = parser.parse_args()
    directory = Path(tempfile.mkdtemp(prefix="save-times-", dir=options.mount))
    # The mount's region becomes the directory's owner meanwhile.
    warmup_end = time.monotonic() + WARMUP_SECONDS
    while time.monotonic() < warmup_end:
        time_save(directory / f"warmup-{time.monotonic_ns()}", [b"warmup"])
    durations: dict[int, list[float]] = {write_count: [] for write_count in options.writes}
    for index in range(options.count):
        for write_count, samples in durations.items():
            path, parts = directory / f"{write_count}-{index}", [os.urandom(options.size // write_count) for _ in range(write_count)]
            samples.append(1000 * time_save(path, parts))
            if path.read_bytes() != b"".join(parts):
                raise SystemExit(f"{path} differs from the written bytes")
    for write_count, samples in durations.items():
        print(f"{write_count} writes: median {statistics.median(samples):.1f} ms, maximum {max(samples):.1f} ms")


if __name__ == "__main__":
    main()
