"""Trigger: east-0 locks files of an east directory 50 times per second. The link from east-1 to east's node is down, so east-1 uses
another region's replica, and its traffic is delayed by 600 ms. It asks for flock on a file of that directory that nobody else locks.
Expected: it gets the lock within 35 s, although its repetition arrives after the first cool-down of 1 s.
In the control east-1 has the same delay, and reaches its own node.
"""

import fcntl
import itertools
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from devcluster import DevCluster, PromiseBroken, run_script

# A file is locked again only after its logged lock has been returned, so each lock is a request.
FILE_COUNT = 300
TIMEOUT = 35


def check(is_control):
    with DevCluster("--shards", "1", "--mounts-per-region", "2") as cluster:
        directory = cluster.east / "jobs"
        directory.mkdir()
        names = [str(index) for index in range(FILE_COUNT)]
        executor = ThreadPoolExecutor(32)
        list(executor.map(lambda name: (directory / name).write_text("0"), [*names, "unused"]))
        time.sleep(6)
        stop = threading.Event()

        def lock_other_files():
            for name in itertools.cycle(names):
                if stop.wait(0.02):
                    return
                with open(directory / name) as file:
                    fcntl.flock(file, fcntl.LOCK_EX)

        locker = executor.submit(lock_other_files)
        if not is_control:
            cluster.inject_fault("partition", "east-1>east-node-0")
        time.sleep(6)
        with open(cluster.get_mount("east-1") / "jobs/unused") as file:
            cluster.inject_fault("delay", "*>east-1", "600ms")
            time.sleep(2)
            start_time = time.monotonic()
            waiter = executor.submit(fcntl.flock, file, fcntl.LOCK_EX)
            try:
                waiter.result(TIMEOUT)
                print(f"the lock took {time.monotonic() - start_time:.1f} s")
            except TimeoutError:
                stop.set()
                waiter.result(30)
                raise PromiseBroken(f"the lock within {TIMEOUT} s", f"it after {time.monotonic() - start_time:.1f} s, once east-0 had stopped") from None
            finally:
                stop.set()
                locker.result(30)


run_script(check)
