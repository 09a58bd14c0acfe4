"""Space that ftruncate has freed is refused to the same thread for up to 1 s.

Trigger: in a full tenant, a program shrinks a file from 8 MiB to 1 MiB with ftruncate, keeps it open, and saves another file of 2 MiB.
Promise: a quota refuses only a call that would exceed it. Only an emptied file counts with its previous size.
Expected: each save succeeds.
With --control, fsync follows the ftruncate.
"""

import errno
import os

from devcluster import DevCluster, PromiseBroken, run_script
from tenant_mounts import get_errno

MIB = 1 << 20


def check(is_control: bool) -> None:
    with DevCluster("--shards", "1") as cluster:
        directory = cluster.east / "blog"
        directory.mkdir()
        (directory / "upload").touch()
        cluster.run_kivo("quota", "set", "/blog", "--size", "8MiB")
        descriptor, failures = os.open(directory / "cache", os.O_WRONLY | os.O_CREAT), []
        for _ in range(5):
            os.truncate(directory / "upload", 0)
            os.ftruncate(descriptor, 8 * MIB)
            os.fsync(descriptor)
            os.ftruncate(descriptor, MIB)
            if is_control:
                os.fsync(descriptor)
            if number := get_errno(lambda: (directory / "upload").write_bytes(bytes(2 * MIB))):
                failures.append(errno.errorcode[number])
        os.close(descriptor)
        if failures:
            raise PromiseBroken("5 saves of 2 MiB at a usage of 1 MiB of 8 MiB", repr(failures))


run_script(check)
