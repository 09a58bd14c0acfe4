"""Trigger: east-0 has held flock on 400 files for 3 s, so most have markers and no claim. East is cut off. Its node returns after 6 s,
and the mount after 25 s. Meanwhile west locks another file of that directory. Nobody else asks for any of the 400 locks.
Expected: east-0 reclaims all of them. A lock with a marker is as reclaimable as a claimed one.
In the control the node returns together with the mount.
"""

import contextlib
import fcntl
import os
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from devcluster import DevCluster, PromiseBroken, run_script
from polling import wait_until

FILE_COUNT = 400


def check(is_control):
    with DevCluster("--shards", "1") as cluster:
        directory = cluster.east / "jobs"
        directory.mkdir()
        names = [str(index) for index in range(FILE_COUNT)]
        executor = ThreadPoolExecutor(32)
        list(executor.map(lambda name: (directory / name).write_text("0"), [*names, "other"]))
        time.sleep(6)
        with open(directory / "other") as file:
            fcntl.flock(file, fcntl.LOCK_EX)
        holders = [os.open(directory / name, os.O_RDWR) for name in names]
        for holder in holders:
            fcntl.flock(holder, fcntl.LOCK_EX)
        time.sleep(3)
        stop = threading.Event()

        def lock_other_file():
            while not stop.wait(0.1):
                with open(cluster.west / "jobs/other") as file:
                    fcntl.flock(file, fcntl.LOCK_EX)

        log_path = cluster.directory / "logs/east-0.log"
        session_count = log_path.read_text().count("session opened")
        for target in "east-0", "east-node-0":
            cluster.inject_fault("partition", target)
        time.sleep(5)
        locker = executor.submit(lock_other_file)
        time.sleep(1)
        if not is_control:
            cluster.inject_fault("heal", "east-node-0")
        time.sleep(19)
        cluster.inject_fault("heal", "all")
        wait_until(lambda: log_path.read_text().count("session opened") > session_count, "east-0 has a new session")
        time.sleep(3)
        stop.set()
        locker.result(30)

        def is_lost(holder):
            try:
                fcntl.flock(holder, fcntl.LOCK_UN)
                return False
            except OSError:
                return True
            finally:
                with contextlib.suppress(OSError):
                    os.close(holder)

        if lost_count := sum(executor.map(is_lost, holders)):
            raise PromiseBroken("no lost lock", f"{lost_count} of {FILE_COUNT}")


run_script(check)
