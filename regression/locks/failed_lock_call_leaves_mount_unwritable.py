"""A lock call that fails at a daemon restart leaves a lost lock, which no process holds, and the mount refuses all changes.

Trigger: a process locks and unlocks a file in a loop, and the daemon is killed after it has recorded a grant and before
its reply. Expected: the call succeeds, or it fails and the process holds nothing. Actual: the call fails, each retry fails
with EIO, and so does every change on the mount until the process closes the file. --control does not kill the daemon.
"""

import errno
import fcntl
import multiprocessing
import os
import time
from multiprocessing.connection import Connection
from pathlib import Path

from devcluster import DevCluster, PromiseBroken, run_script

PROCESS_COUNT = 64
TIMEOUT_SECONDS = 70


def lock_repeatedly(path: Path, connection: Connection) -> None:
    """Releases every lock that it gets. Reports the error of a failed lock call when it is asked, and keeps the file open."""
    descriptor, lock_error = os.open(path, os.O_RDWR), None
    connection.send(None)
    while not lock_error and not connection.poll():
        try:
            fcntl.flock(descriptor, fcntl.LOCK_EX)
        except OSError as error:
            lock_error = error
            break
        for _ in range(2):
            try:
                fcntl.flock(descriptor, fcntl.LOCK_UN)
                break
            except OSError:
                continue
    connection.recv()
    connection.send(lock_error)
    time.sleep(TIMEOUT_SECONDS)


def is_writable(cluster: DevCluster) -> bool:
    try:
        (cluster.east / "unrelated").write_bytes(b"data")
    except OSError as error:
        if error.errno != errno.EIO:
            raise
        return False
    return True


def run_round(cluster: DevCluster, is_control: bool) -> None:
    processes, connections = [], []
    try:
        for index in range(PROCESS_COUNT):
            connection, child_connection = multiprocessing.Pipe()
            processes.append(multiprocessing.Process(target=lock_repeatedly, args=(cluster.east / f"lock-{index}", child_connection)))
            processes[-1].start()
            connections.append(connection)
        for connection in connections:
            connection.recv()
        time.sleep(0.7)
        if not is_control:
            cluster.inject_fault("kill", "east-0")
        time.sleep(1)
        for connection in connections:
            connection.send(None)
        failed_processes = [process for process, connection in zip(processes, connections) if connection.recv()]
        if is_writable(cluster):
            return
        time.sleep(3)
        if is_writable(cluster):
            return
        for process in failed_processes:
            process.kill()
            process.join()
        time.sleep(1)
        if not is_writable(cluster):
            raise RuntimeError("the mount is unwritable after the processes whose lock call failed have exited")
        raise PromiseBroken("a writable mount while no process holds a lock", "EIO until the processes whose lock call failed had exited")
    finally:
        for process in processes:
            process.kill()
            process.join()


def check(is_control: bool) -> None:
    with DevCluster("--shards", "4") as cluster:
        for index in range(PROCESS_COUNT):
            (cluster.east / f"lock-{index}").touch()
        deadline = time.monotonic() + (10 if is_control else TIMEOUT_SECONDS)
        while time.monotonic() < deadline:
            run_round(cluster, is_control)


run_script(check)
