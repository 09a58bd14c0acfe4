"""Trigger: east-0 holds flock on 300 files for 1 s, so the last has a marker and no claim. It unlocks that file, and east's node is
restarted before the idle lease returns, so the marker stays. Later, east-1 locks and unlocks the file every 100 ms, east-0 is unmounted,
and east-2 asks for the lock.
Expected: east-2 gets it at once. The file is unlocked nearly all the time.
In the control east-0 stays mounted.
"""

import fcntl
import os
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from devcluster import DevCluster, PromiseBroken, run_script

FILE_COUNT = 300
TIMEOUT = 35


def use_lock(path):
    with open(path) as file:
        fcntl.flock(file, fcntl.LOCK_EX)


def check(is_control):
    with DevCluster("--shards", "1", "--mounts-per-region", "3") as cluster:
        directories = [cluster.get_mount(f"east-{index}") / "jobs" for index in range(3)]
        directories[0].mkdir()
        names = [str(index) for index in range(FILE_COUNT)]
        executor = ThreadPoolExecutor(32)
        list(executor.map(lambda name: (directories[0] / name).write_text("0"), [*names, "other"]))
        time.sleep(6)
        use_lock(directories[0] / "other")
        holders = [os.open(directories[0] / name, os.O_RDWR) for name in names]
        for holder in holders:
            fcntl.flock(holder, fcntl.LOCK_EX)
        time.sleep(1)
        os.close(holders.pop())
        cluster.inject_fault("kill", "east-node-0")
        cluster.inject_fault("start", "east-node-0")
        cluster.run_kivo("status", "--wait-healthy", "60s")
        list(executor.map(os.close, holders))
        # The failback ends, the directory is delegated again, and the other mounts enroll.
        time.sleep(12)
        for _ in range(3):
            for directory in directories[1:]:
                use_lock(directory / "other")
            time.sleep(1.5)
        stop = threading.Event()

        def poll_lock():
            while not stop.wait(0.1):
                use_lock(directories[1] / names[-1])

        poller = executor.submit(poll_lock)
        time.sleep(1)
        if not is_control:
            cluster.inject_fault("stop", "east-0")
        time.sleep(3)
        start_time = time.monotonic()
        waiter = executor.submit(use_lock, directories[2] / names[-1])
        try:
            waiter.result(TIMEOUT)
            print(f"the lock took {time.monotonic() - start_time:.2f} s")
        except TimeoutError:
            stop.set()
            waiter.result(30)
            raise PromiseBroken(f"the lock within {TIMEOUT} s", f"it after {time.monotonic() - start_time:.1f} s, once east-1 had stopped") from None
        finally:
            stop.set()
            poller.result(30)


run_script(check)
