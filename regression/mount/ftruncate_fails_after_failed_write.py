"""ftruncate fails with EIO after a write got ENOSPC, if the daemon cannot see the caller in /proc.

Trigger: a program preallocates a file with fallocate, writes until the volume is full, and truncates the file to free the
space. The mount runs in another PID namespace. Expected: ftruncate succeeds. Actual: EIO, because the daemon takes it for
the kernel's rollback of an asynchronous write. --control uses a mount whose daemon sees the caller.
"""

import contextlib
import errno
import os

from devcluster import DevCluster, PromiseBroken, run_script
from extra_mount import mount_in_pid_namespace

WRITE_SIZE = 512 << 10
WRITE_COUNT = 800


def write_until_full(descriptor: int) -> None:
    for _ in range(WRITE_COUNT):
        try:
            os.write(descriptor, os.urandom(WRITE_SIZE))
        except OSError as error:
            if error.errno == errno.ENOSPC:
                return
            raise
    raise RuntimeError("the volume did not fill")


def check(is_control: bool) -> None:
    with DevCluster("--shards", "4", "--capacity", "64MiB") as cluster, mount_in_pid_namespace(cluster) as mount:
        descriptor = os.open((cluster.east if is_control else mount) / "download", os.O_WRONLY | os.O_CREAT | os.O_EXCL)
        try:
            os.posix_fallocate(descriptor, 0, WRITE_SIZE * WRITE_COUNT)
            write_until_full(descriptor)
            try:
                os.ftruncate(descriptor, 0)
            except OSError as error:
                raise PromiseBroken("a successful ftruncate", repr(error)) from error
        finally:
            with contextlib.suppress(OSError):
                os.close(descriptor)


run_script(check)
