"""getcwd stays wrong after another mount has moved the working directory, although this mount renames nothing.

Trigger: east moves 8 working directories of west between three parents for 12 s, while 3 processes on west call stat on their possible paths.
Expected: getcwd follows "usually within 0.3 s", and fails for at most "a few seconds" (docs/guide/mounting.md, docs/reference/kernel-limits.md).
It checks 15 s after all activity. --changes adds mkdir and rmdir in the parents. --control makes no calls on west.
"""

import contextlib
import multiprocessing
import os
import random
import subprocess
import sys
import time
from pathlib import Path

from devcluster import DevCluster, PromiseBroken, run_script
from polling import poll_until

DIRECTORY_COUNT, LOAD_TIME, RECOVERY_TIMEOUT, PARENTS = 8, 12, 15, ["a/s", "b/s", "c/s"]


def run_load(mount: Path, makes_changes: bool, deadline: float) -> None:
    while time.monotonic() < deadline:
        parent = mount / random.choice(PARENTS)
        with contextlib.suppress(FileExistsError, FileNotFoundError):
            if makes_changes:
                random.choice([os.mkdir, os.rmdir])(parent / f"x{random.randrange(4)}")
            else:
                os.stat(parent / f"m{random.randrange(DIRECTORY_COUNT)}")
        time.sleep(0.003)


def check(is_control: bool) -> None:
    with DevCluster("--shards", "3") as cluster:
        for parent in PARENTS:
            (cluster.east / parent).mkdir(parents=True)
        paths = [f"a/s/m{index}" for index in range(DIRECTORY_COUNT)]
        for path in paths:
            (cluster.east / path).mkdir()
        users = [subprocess.Popen(["sleep", "100"], cwd=cluster.west / path) for path in paths]
        try:
            time.sleep(3)
            deadline = time.monotonic() + LOAD_TIME
            workers = [multiprocessing.Process(target=run_load, args=(cluster.west, index >= 3, deadline)) for index in range(0 if is_control else 11 if "--changes" in sys.argv else 3)]
            for worker in workers:
                worker.start()
            while time.monotonic() < deadline:
                index = random.randrange(DIRECTORY_COUNT)
                old_path, paths[index] = paths[index], f"{random.choice(PARENTS)}/m{index}"
                os.rename(cluster.east / old_path, cluster.east / paths[index])
            for worker in workers:
                worker.join()

            def list_mismatches() -> list[str]:
                actual_paths = [os.readlink(f"/proc/{user.pid}/cwd").removeprefix(f"{cluster.west}/") for user in users]
                return [f"{actual} instead of {expected}" for actual, expected in zip(actual_paths, paths) if actual != expected]

            if not poll_until(lambda: not list_mismatches(), RECOVERY_TIMEOUT):
                mismatches = list_mismatches()
                for path in paths:
                    os.stat(cluster.west / path)
                print("after a lookup of the new paths:", list_mismatches())
                raise PromiseBroken("the new paths", "; ".join(mismatches))
        finally:
            for user in users:
                user.kill()
                user.wait()


run_script(check)
