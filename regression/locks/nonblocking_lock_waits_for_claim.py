"""Trigger: east-0 holds flock on 400 files of its region's directory, and one process per file waits for it on east-1. There is no fault.
Another process on east-1 then calls flock(LOCK_EX | LOCK_NB) on the last file.
Expected: EWOULDBLOCK within 3 s. A non-blocking request waits only for a silent holder (docs/semantics.md, Locks).
The control has one file.
"""

import fcntl
import os
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from devcluster import DevCluster, PromiseBroken, run_script
from local_locks import prepare_local_locks

MAX_DURATION = 3


def check(is_control):
    file_count = 1 if is_control else 400
    with DevCluster("--shards", "1", "--mounts-per-region", "2") as cluster:
        executor = ThreadPoolExecutor(32)
        holder_directory, waiter_directory, names = prepare_local_locks(cluster, file_count)
        holders = [os.open(holder_directory / name, os.O_RDWR) for name in names]
        waiters = [os.open(waiter_directory / name, os.O_RDWR) for name in names]
        prober = os.open(waiter_directory / names[-1], os.O_RDWR)
        for holder in holders:
            fcntl.flock(holder, fcntl.LOCK_EX)
        time.sleep(1)
        threads = [threading.Thread(target=fcntl.flock, args=(waiter, fcntl.LOCK_EX), daemon=True) for waiter in waiters]
        for thread in threads:
            thread.start()
        time.sleep(2)
        start_time = time.monotonic()
        try:
            fcntl.flock(prober, fcntl.LOCK_EX | fcntl.LOCK_NB)
            raise PromiseBroken("EWOULDBLOCK", "a second holder")
        except BlockingIOError:
            duration = time.monotonic() - start_time
        print(f"LOCK_NB took {duration:.2f} s")
        list(executor.map(os.close, holders))
        for thread in threads:
            thread.join(30)
        list(executor.map(os.close, [*waiters, prober]))
        if duration > MAX_DURATION:
            raise PromiseBroken(f"EWOULDBLOCK within {MAX_DURATION} s", f"it after {duration:.1f} s")


run_script(check)
