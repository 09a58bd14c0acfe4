"""The mounts of a region with a long round trip keep their sessions and locks, but finish no call.

Trigger: europe's links gain 1.2 s in each direction, so its replicas stop serving. Its mount then closes a locked file.
Expected: a waiter in east gets the lock within 30 s.
Actual: the mount abandons each connection to another region before its first reply. The control adds no delay.
"""

import fcntl
import os
import threading
import time

from devcluster import DevCluster, PromiseBroken, run_script

TIMEOUT = 30


def check(is_control: bool) -> None:
    with DevCluster("--shards", "4") as cluster:
        (cluster.east / "lock").write_bytes(b"")
        holder, waiter = (os.open(mount / "lock", os.O_RDONLY) for mount in (cluster.europe, cluster.east))
        fcntl.flock(holder, fcntl.LOCK_EX)
        if not is_control:
            cluster.inject_fault("delay", "europe", "1200ms")
        time.sleep(15)
        is_locked = threading.Event()

        def acquire_lock() -> None:
            fcntl.flock(waiter, fcntl.LOCK_EX)
            is_locked.set()
            os.close(waiter)

        start_time = time.monotonic()
        threads = [threading.Thread(target=acquire_lock), threading.Thread(target=os.close, args=(holder,))]
        for thread in threads:
            thread.start()
        is_in_time = is_locked.wait(TIMEOUT)
        print(f"waited {time.monotonic() - start_time:.1f} s")
        cluster.inject_fault("heal", "all")
        for thread in threads:
            thread.join(TIMEOUT)
        if not is_in_time:
            raise PromiseBroken(f"the lock in east within {TIMEOUT} s", "none")


run_script(check)
