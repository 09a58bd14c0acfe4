"""Trigger: a process on west holds flock(LOCK_EX) on a directory, and east moves that directory to another parent.
Expected: a second flock(LOCK_EX | LOCK_NB) on the same mount, by the new path, fails with EWOULDBLOCK.
Actual: it succeeds, because the new path gets a second kernel inode, and the kernel keeps directory locks per inode.
With --control west moves the directory itself.
"""

import fcntl
import os

from devcluster import DevCluster, PromiseBroken, run_script


def check(is_control: bool) -> None:
    with DevCluster("--shards", "4") as cluster:
        (cluster.west / "new" / "job").mkdir(parents=True)
        (cluster.west / "active").mkdir()
        first = os.open(cluster.west / "new" / "job", os.O_DIRECTORY)
        fcntl.flock(first, fcntl.LOCK_EX)
        renaming_mount = cluster.west if is_control else cluster.east
        os.rename(renaming_mount / "new" / "job", renaming_mount / "active" / "job")
        second = os.open(cluster.west / "active" / "job", os.O_DIRECTORY)
        try:
            if not os.path.samestat(os.fstat(first), os.fstat(second)):
                raise RuntimeError("the descriptors refer to different directories")
            fcntl.flock(second, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            return
        finally:
            os.close(first)
            os.close(second)
        raise PromiseBroken("EWOULDBLOCK", "two holders of LOCK_EX on one directory of one mount")


run_script(check)
