"""The release of over 1,024 lost locks at once deadlocks a mount on which a process stores into a shared mapping.

Trigger: a process on east has 1,250 flocks whose descriptors are in transit in a socket. After a restart of the daemon it closes that socket.
Expected: east accepts writes again.
Actual: 1,024 RELEASE requests fill the kernel's background queue. Each waits for a write-back of the mapping, which needs that queue.
--control takes 750 locks.
"""

import fcntl
import mmap
import multiprocessing
import os
import socket
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from devcluster import DevCluster, PromiseBroken, run_script

LOCK_COUNT, CONTROL_LOCK_COUNT, BATCH_SIZE, TIMEOUT_SECONDS = 1250, 750, 250, 60


def lock_file(path: Path) -> int:
    descriptor = os.open(path, os.O_RDONLY | os.O_CREAT)
    fcntl.flock(descriptor, fcntl.LOCK_EX)
    return descriptor


def release_lost_locks(cluster: DevCluster, names: list[str], is_released) -> None:
    sender, receiver = socket.socketpair()
    with ThreadPoolExecutor(50) as executor:
        for start in range(0, len(names), BATCH_SIZE):
            descriptors = list(executor.map(lock_file, [cluster.east / name for name in names[start : start + BATCH_SIZE]]))
            socket.send_fds(sender, [b"x"], descriptors)
            list(executor.map(os.close, descriptors))
    cluster.restart_daemon("east-0")
    mapping = mmap.mmap(os.open(cluster.east / "mapped", os.O_RDWR), 0)
    mapping[:6] = b"stored"
    receiver.close()
    is_released.set()
    # The mount refuses writes until it has served the last RELEASE.
    while subprocess.run(["mkdir", cluster.east / "new"], stderr=subprocess.DEVNULL).returncode != 0:
        time.sleep(0.1)


def check(is_control: bool) -> None:
    names = [str(index) for index in range(CONTROL_LOCK_COUNT if is_control else LOCK_COUNT)]
    with DevCluster("--shards", "2", "--rtt", "east-west=2ms,east-europe=2ms,west-europe=2ms") as cluster:
        (cluster.east / "mapped").write_bytes(bytes(mmap.PAGESIZE))
        context = multiprocessing.get_context("fork")
        is_released = context.Event()
        process = context.Process(target=release_lost_locks, args=(cluster, names, is_released), daemon=True)
        process.start()
        assert is_released.wait(TIMEOUT_SECONDS)
        process.join(TIMEOUT_SECONDS)
        if process.exitcode is None:
            process.kill()
            cluster.inject_fault("kill", "east-0")
            raise PromiseBroken("that east accepts writes again", f"none after {TIMEOUT_SECONDS} s")
        assert process.exitcode == 0


run_script(check)
