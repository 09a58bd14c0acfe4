"""An aborted mount's fallocate zeroes a save that another mount made after the call had failed. The file is not contended.

Trigger: west's mount has the file open, and its messages are delayed by 6 s. Both its processes are killed during FALLOC_FL_PUNCH_HOLE.
After that call has failed, east saves the file. With --quota the call is a plain pwrite near the limit of a tenant, which waits for its commit.
With --exchange it is RENAME_EXCHANGE.
Expected: the file keeps east's content, since a save survives (docs/semantics.md).
Actual: the call applies after the save. Apply ignores the observed index of an unbuffered change of data, and of an exchange.
With --control, east saves 14 s after the error.
"""

import contextlib
import ctypes
import os
import sys
import time
from pathlib import Path

from aborted_mount import abort_mount_during
from devcluster import DevCluster, PromiseBroken, run_script

LIBC = ctypes.CDLL(None, use_errno=True)
AT_FDCWD, RENAME_EXCHANGE, PUNCH_HOLE_AND_KEEP_SIZE = -100, 2, 3


def change_file(descriptor: int, path: Path) -> None:
    if "--quota" in sys.argv:
        status = os.pwrite(descriptor, b"older" * 20, 0)
    elif "--exchange" in sys.argv:
        status = LIBC.renameat2(AT_FDCWD, bytes(path.with_name("other")), AT_FDCWD, bytes(path), RENAME_EXCHANGE)
    else:
        status = LIBC.fallocate(descriptor, PUNCH_HOLE_AND_KEEP_SIZE, ctypes.c_long(0), ctypes.c_long(4096))
    if status < 0:
        raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))


def check(is_control: bool) -> None:
    with DevCluster("--shards", "1") as cluster:
        (cluster.east / "blog").mkdir()
        (cluster.east / "blog/state").write_text("first")
        (cluster.east / "blog/other").write_text("older")
        if "--quota" in sys.argv:
            cluster.run_kivo("quota", "set", "/blog", "--size", "8MiB")
            (cluster.west / "blog/archive").write_bytes(bytes((8 << 20) - 30))
        path = cluster.west / "blog/state"
        descriptor = os.open(path, os.O_WRONLY)

        def acquire_write_lease() -> None:
            path.with_name("other").stat()
            os.pwrite(descriptor, b"first", 0)
            os.fsync(descriptor)
            if "--quota" in sys.argv:
                os.truncate(cluster.east / "blog/archive", 0)  # West's allowance stays small until its next reply.

        with abort_mount_during(cluster, lambda: change_file(descriptor, path), acquire_write_lease):
            with contextlib.suppress(OSError):
                os.close(descriptor)
            if is_control:
                time.sleep(14)
            with open(cluster.east / "blog/state", "wb", buffering=0) as file:
                file.write(b"newer")
                os.fsync(file.fileno())
            print("europe reads", (cluster.europe / "blog/state").read_bytes()[:20])
            time.sleep(8)  # The delayed request arrives.
        if (content := (cluster.europe / "blog/state").read_bytes()) != b"newer":
            raise PromiseBroken("b'newer', whose fsync and close succeeded", f"{content[:20]!r} of {len(content)} bytes")


run_script(check)
