"""After a restart of the daemon, a POSIX lock that was released earlier fails every write on the mount.

Trigger: a process locks a file and releases the lock through a second descriptor; the daemon is killed later.
Expected: no lock was held, so everything keeps working. Actual: the first descriptor and every change on the mount get
EIO until it is closed, because only the unlocking descriptor's slot is updated. --control unlocks through the first one.
"""

import contextlib
import fcntl
import os
import time

from devcluster import DevCluster, PromiseBroken, run_script


def check(is_control: bool) -> None:
    with DevCluster("--shards", "4") as cluster:
        (cluster.east / "locked").write_bytes(b"data")
        descriptor = os.open(cluster.east / "locked", os.O_RDWR)
        fcntl.lockf(descriptor, fcntl.LOCK_EX)
        with open(cluster.east / "locked", "r+b") as second_file:
            fcntl.lockf(descriptor if is_control else second_file, fcntl.LOCK_UN)
        with open(cluster.west / "locked", "r+b") as remote_file:
            fcntl.lockf(remote_file, fcntl.LOCK_EX)  # This proves that east has released the lock.
        cluster.inject_fault("kill", "east-0")
        time.sleep(15)
        try:
            (cluster.east / "unrelated").write_bytes(b"data")
            os.pread(descriptor, 4, 0)
        except OSError as error:
            raise PromiseBroken("a working mount 15 s after the restart", str(error)) from error
        finally:
            with contextlib.suppress(OSError):
                os.close(descriptor)


run_script(check)
