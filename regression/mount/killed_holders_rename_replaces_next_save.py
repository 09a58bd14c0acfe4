"""The rename of a killed lock holder lands under the next holder's lock, and replaces its saved data.

Trigger: a process holds a flock and gets SIGTERM during rename (--unlink: unlink). After it has exited, another process
on that mount takes the lock and saves the file. There is no other fault. Expected: that save is the final content.
Actual: the dead holder's change wins, because the daemon abandons the call in flight. --control kills it after the call.
"""

import fcntl
import os
import signal
import sys
import time
from collections import Counter
from pathlib import Path

from devcluster import DevCluster, PromiseBroken, run_script

ROUND_COUNT = 10


def run_first_holder(directory: Path, write_end: int) -> None:
    try:
        fcntl.flock(os.open(directory / "lock", os.O_RDWR), fcntl.LOCK_EX)
        (directory / "state").read_bytes()
        (directory / "temporary").write_bytes(b"first holder")
        os.write(write_end, b"s")
        if "--unlink" in sys.argv:
            os.unlink(directory / "state")
        else:
            os.rename(directory / "temporary", directory / "state")
        os.write(write_end, b"e")
        signal.pause()
    finally:
        os._exit(1)


def run_round(cluster: DevCluster, name: str, is_control: bool) -> bytes | None:
    """Returns the final content, or None if the file is missing."""
    (cluster.east / name).mkdir()
    (cluster.east / name / "lock").touch()
    (cluster.east / name / "state").write_bytes(b"initial")
    directory = cluster.europe / name
    read_end, write_end = os.pipe()
    if (process_id := os.fork()) == 0:
        run_first_holder(directory, write_end)
    os.close(write_end)
    with open(directory / "lock", "r+b") as lock_file, open(read_end, "rb", buffering=0) as progress:
        progress.read(1)
        if is_control:
            progress.read(1)
        time.sleep(0.015)
        os.kill(process_id, signal.SIGTERM)
        os.waitpid(process_id, 0)
        fcntl.flock(lock_file, fcntl.LOCK_EX)
        with open(directory / "state", "wb", buffering=0) as state:
            state.write(b"second holder")
            os.fsync(state.fileno())
    time.sleep(0.5)
    path = cluster.west / name / "state"
    return path.read_bytes() if path.exists() else None


def check(is_control: bool) -> None:
    with DevCluster("--shards", "4") as cluster:
        contents = Counter(run_round(cluster, f"round-{index}", is_control) for index in range(ROUND_COUNT))
        if contents[b"second holder"] != ROUND_COUNT:
            raise PromiseBroken(f"b'second holder' in all {ROUND_COUNT} rounds", str(dict(contents)))


run_script(check)
