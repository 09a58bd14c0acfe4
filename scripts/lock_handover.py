#!/usr/bin/env python3
"""Measures how often one flock passes between mounts that all wait for it.

Usage: lock_handover.py MOUNT MOUNT... [--write] [--duration SECONDS] [--warmup SECONDS]

Each mount keeps the file open for reading and writing. With --write, each holder increments a counter in it.
The exit code is 1 if an increment is lost.
"""

import argparse
import fcntl
import itertools
import multiprocessing
import os
import sys
import tempfile
import time
from typing import NamedTuple

COUNTER_SIZE = 20


class Grant(NamedTuple):
    time: float
    path: str
    counter: int


def take_turns(path: str, is_writing: bool, end_time: float) -> list[Grant]:
    grants = []
    with open(path, "r+b", buffering=0) as file:
        while time.monotonic() < end_time:
            fcntl.flock(file, fcntl.LOCK_EX)
            grants.append(Grant(time.monotonic(), path, int(os.pread(file.fileno(), COUNTER_SIZE, 0) or 0)))
            if is_writing:
                os.pwrite(file.fileno(), b"%*d" % (COUNTER_SIZE, grants[-1].counter + 1), 0)
            fcntl.flock(file, fcntl.LOCK_UN)
    return grants


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("mounts", nargs="+")
    parser.add_argument("--write", action="store_true")
    parser.add_argument("--duration", type=float, default=10)
    parser.add_argument("--warmup", type=float, default=3)
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory(dir=arguments.mounts[0]) as directory:
        paths = [os.path.join(mount, os.path.basename(directory), "counter") for mount in arguments.mounts]
        open(paths[0], "wb").close()
        start_time = time.monotonic() + arguments.warmup
        end_time = start_time + arguments.duration
        with multiprocessing.Pool(len(paths)) as pool:
            results = pool.starmap(take_turns, [(path, arguments.write, end_time) for path in paths], chunksize=1)
    grants = sorted(itertools.chain(*results))
    if arguments.write and [grant.counter for grant in grants] != list(range(len(grants))):
        sys.exit("a holder did not read the counter of the previous one")
    handover_count = sum(last.path != grant.path and start_time <= grant.time < end_time for last, grant in itertools.pairwise(grants))
    print(f"{handover_count / arguments.duration:.1f} handovers/s")


if __name__ == "__main__":
    main()
