"""Trigger: a job in europe holds flock on a lock file, and starts to write its result just as europe is cut off. Its session ends,
and a job in east gets the lock. The partition heals while that job still holds it.
Expected: the directory does not change while east holds the lock, because no client writes under a lock that it has lost (promise 3).
The control has no partition: europe closes the result and unlocks.
"""

import fcntl
import os
import time

from devcluster import DevCluster, PromiseBroken, run_script
from lost_uploads import open_during_partition, prepare_directory, read_tree, repeat_missed_trigger, start_first_write
from polling import poll_until


def check(is_control: bool) -> None:
    with DevCluster("--shards", "4") as cluster:
        prepare_directory(cluster.europe / "job")
        first_lock = os.open(cluster.europe / "job/lock", os.O_RDWR | os.O_CREAT)
        fcntl.flock(first_lock, fcntl.LOCK_EX)
        cluster.wait_for_locks("held", 1)
        (descriptor,) = open_during_partition(cluster, [cluster.europe / "job/result"], is_control)
        start_first_write(descriptor).result(60)
        if is_control:
            fcntl.flock(first_lock, fcntl.LOCK_UN)

        fcntl.flock(os.open(cluster.east / "job/lock", os.O_RDWR), fcntl.LOCK_EX)
        time.sleep(1)
        earlier = read_tree(cluster.east / "job")
        cluster.inject_fault("heal", "all")
        if poll_until(lambda: read_tree(cluster.east / "job") != earlier, timeout=15, interval=0.5):
            raise PromiseBroken(f"{earlier} for as long as east holds the lock", str(read_tree(cluster.east / "job")))


run_script(repeat_missed_trigger(check))
