"""After another mount moves a directory, two descriptors on one mount both get its exclusive flock.

Trigger: east locks a job directory, west moves it to another parent, and 5 s later east opens and locks the new path.
Expected: EWOULDBLOCK, since such a lock does exclude processes of the same mount. Actual: it is granted, because the new
path resolves to an alias node, which has its own locks in the kernel. --control moves the directory on east.
"""

import fcntl
import os
import time

from devcluster import DevCluster, PromiseBroken, run_script


def check(is_control: bool) -> None:
    with DevCluster("--shards", "4") as cluster:
        (cluster.east / "new" / "job").mkdir(parents=True)
        (cluster.east / "urgent").mkdir()
        first = os.open(cluster.east / "new" / "job", os.O_RDONLY)
        fcntl.flock(first, fcntl.LOCK_EX)
        moving_mount = cluster.east if is_control else cluster.west
        os.rename(moving_mount / "new" / "job", moving_mount / "urgent" / "job")
        time.sleep(5)
        second = os.open(cluster.east / "urgent" / "job", os.O_RDONLY)
        try:
            fcntl.flock(second, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            return
        finally:
            os.close(first)
            os.close(second)
        raise PromiseBroken("EWOULDBLOCK", "a second exclusive lock")


run_script(check)
