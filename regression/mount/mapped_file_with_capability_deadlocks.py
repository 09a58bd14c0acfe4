"""A store to a mapped file with security.capability deadlocks two mounts, and all lock handovers of the first.

Trigger: east stores to a shared mapping of such a file, and west appends to it. There is no fault.
Expected: the append, and west's lock of an unrelated file that east has released, take seconds. Actual: both hang until
east's daemon is killed: write-back removes the attribute, which queues behind the recall. --control omits the attribute.
"""

import fcntl
import mmap
import os
import struct
import threading
import time
from pathlib import Path

from devcluster import DevCluster, PromiseBroken, run_script

CALL_TIMEOUT = 45
NET_RAW_CAPABILITY = struct.pack("<5I", 0x02000001, 1 << 13, 0, 0, 0)


def append_byte(path: Path) -> None:
    with open(path, "ab") as file:
        file.write(b"x")


def lock_and_unlock(*paths: Path) -> None:
    for path in paths:
        with open(path, "rb") as file:
            fcntl.flock(file, fcntl.LOCK_EX)


def check(is_control: bool) -> None:
    with DevCluster("--shards", "4") as cluster:
        (cluster.east / "lock").touch()
        (cluster.east / "program").write_bytes(b"old")
        if not is_control:
            os.setxattr(cluster.east / "program", "security.capability", NET_RAW_CAPABILITY)
        mapping = mmap.mmap(os.open(cluster.east / "program", os.O_RDWR), 0)
        mapping[:] = b"new"
        threads = [
            threading.Thread(name="append", target=append_byte, args=[cluster.west / "program"]),
            threading.Thread(name="flock", target=lock_and_unlock, args=[cluster.east / "lock", cluster.west / "lock"]),
        ]
        for thread in threads:
            thread.start()
            time.sleep(1)
        deadline = time.monotonic() + CALL_TIMEOUT
        for thread in threads:
            thread.join(deadline - time.monotonic())
        if blocked := [thread.name for thread in threads if thread.is_alive()]:
            cluster.inject_fault("kill", "east-0")
            raise PromiseBroken("both calls to return", f"{blocked} blocked for {CALL_TIMEOUT} s")


run_script(check)
