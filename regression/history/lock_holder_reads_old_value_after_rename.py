"""Trigger: east has a counter file open for reading, and west renames it. East then increments the counter under flock:
it reads through that descriptor, and writes through one that it opened by the new name. --control renames on east.
Expected: each holder reads the value that the previous holder wrote, so 10 increments give 10.
Actual: holders read an old value from the page cache, and increments are lost. No call fails.
"""

import fcntl
import os
import time

from devcluster import DevCluster, PromiseBroken, run_script

INCREMENT_COUNT = 10
ROUND_COUNT = 5


def run_round(cluster: DevCluster, name: str, is_control: bool) -> None:
    directory = cluster.east / name
    directory.mkdir()
    (directory / "old").write_bytes(b"%08d" % 0)
    (directory / "lock").touch()
    time.sleep(1.5)
    lock = os.open(directory / "lock", os.O_WRONLY)
    reader = os.open(directory / "old", os.O_RDONLY)
    renaming_directory = directory if is_control else cluster.west / name
    os.rename(renaming_directory / "old", renaming_directory / "counter")

    writer = os.open(directory / "counter", os.O_WRONLY)
    time.sleep(1.5)

    values = []
    for _ in range(INCREMENT_COUNT):
        fcntl.flock(lock, fcntl.LOCK_EX)
        values.append(int(os.pread(reader, 8, 0)))
        os.pwrite(writer, b"%08d" % (values[-1] + 1), 0)
        fcntl.flock(lock, fcntl.LOCK_UN)
    os.close(writer)
    os.close(reader)
    os.close(lock)
    total = int((cluster.europe / name / "counter").read_bytes())
    if total != INCREMENT_COUNT:
        raise PromiseBroken(f"a counter of {INCREMENT_COUNT}", f"{total} in europe; the lock holders read {values}")


def check_counter(is_control: bool) -> None:
    with DevCluster("--shards", "4") as cluster:
        for index in range(ROUND_COUNT):
            run_round(cluster, f"round-{index}", is_control)


run_script(check_counter)
