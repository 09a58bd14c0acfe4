"""Trigger: east-0 holds flock on 400 files of its region's directory, and one process per file waits for it on east-1. There is no fault.
3 s later, a second waiter for the last file starts on east-0, and for the one before it in west. The holder unlocks after 3 s more.
Expected: east-1 gets both locks first, because locks are granted in the order of arrival.
The control has two files.
"""

import fcntl
import os
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from devcluster import DevCluster, PromiseBroken, run_script
from local_locks import prepare_local_locks


def check(is_control):
    file_count = 2 if is_control else 400
    with DevCluster("--shards", "1", "--mounts-per-region", "2") as cluster:
        executor = ThreadPoolExecutor(32)
        holder_directory, waiter_directory, names = prepare_local_locks(cluster, file_count)
        holders = [os.open(holder_directory / name, os.O_RDWR) for name in names]
        grant_orders, threads = {name: [] for name in names}, []

        def start_waiter(label, directory, name):
            def use_lock():
                with open(directory / name) as file:
                    fcntl.flock(file, fcntl.LOCK_EX)
                    grant_orders[name].append(label)

            threads.append(threading.Thread(target=use_lock, daemon=True))
            threads[-1].start()

        for holder in holders:
            fcntl.flock(holder, fcntl.LOCK_EX)
        time.sleep(1)
        for name in names[:-2]:
            start_waiter("east-1", waiter_directory, name)
        time.sleep(1)
        for name in names[-2:]:
            start_waiter("east-1", waiter_directory, name)
        time.sleep(3)
        start_waiter("east-0", holder_directory, names[-1])
        time.sleep(1)
        start_waiter("west-0", cluster.west / "sessions", names[-2])
        time.sleep(3)
        list(executor.map(os.close, holders))
        for thread in threads:
            thread.join(30)
        actual, expected = [grant_orders[names[-1]], grant_orders[names[-2]]], [["east-1", "east-0"], ["east-1", "west-0"]]
        if actual != expected:
            raise PromiseBroken(f"grants in the orders {expected}", str(actual))


run_script(check)
