"""A read through an older descriptor must see each saved append, also if the recalls of two saves overlap.

Trigger: four appenders. The traffic to the reader's mount is delayed by 300 ms, and its daemon stalls for 0.2 s at a time.
Expected: each read returns every byte whose fsync had returned before it.
The control has one appender, whose saves cannot overlap.
"""

import multiprocessing
import os
import random
import signal
import time
from multiprocessing.sharedctypes import Synchronized
from pathlib import Path

from devcluster import DevCluster, PromiseBroken, run_script

DURATION = 30


def append_bytes(path: Path, deadline: float, saved_size: Synchronized) -> None:
    descriptor = os.open(path, os.O_WRONLY | os.O_APPEND)
    while time.monotonic() < deadline:
        os.write(descriptor, b"x")
        os.fsync(descriptor)
        with saved_size.get_lock():
            saved_size.value += 1
        time.sleep(random.random() * 0.8)


def stall_daemon(pid: int, deadline: float) -> None:
    while time.monotonic() < deadline:
        os.kill(pid, signal.SIGSTOP)
        time.sleep(0.2)
        os.kill(pid, signal.SIGCONT)
        time.sleep(0.2)


def check(is_control: bool) -> None:
    with DevCluster("--shards", "2", "--mounts-per-region", "2") as cluster:
        (cluster.east / "log").write_bytes(b"x")
        deadline, saved_size = time.monotonic() + DURATION, multiprocessing.Value("q", 1)
        for name in ["east-0"] if is_control else ["east-0", "east-1", "west-0", "west-1"]:
            multiprocessing.Process(target=append_bytes, args=(cluster.get_mount(name) / "log", deadline, saved_size)).start()
        time.sleep(1)
        cluster.inject_fault("delay", "*>europe-0", "300ms")
        multiprocessing.Process(target=stall_daemon, args=(cluster.get_daemon_pid("europe-0"), deadline)).start()
        descriptor, read_count, stale_count = os.open(cluster.europe / "log", os.O_RDONLY), 0, 0
        while time.monotonic() < deadline:
            expected_size = saved_size.value
            stale_count += len(os.pread(descriptor, 1 << 16, 0)) < expected_size
            read_count += 1
            time.sleep(0.001)
        print(f"{read_count} reads, {saved_size.value} saves")
        if stale_count:
            raise PromiseBroken("every saved byte in each read", f"{stale_count} short reads of {read_count}")


run_script(check)
