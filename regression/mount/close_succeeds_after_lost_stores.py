"""close succeeds although the stores through the descriptor's mapping were lost, and a reader's fails.

Trigger: a store to a shared mapping, a restart of the daemon, and one read of the file.
Expected: the writer's close fails, or the store is saved. Actual: it returns 0 and the store is gone. Only the kernel's
one-time error flag reports a refused write-back, and the reader's close consumes that. --control omits the reader.
"""

import contextlib
import ctypes
import mmap
import os
import time

from devcluster import DevCluster, PromiseBroken, run_script

libc = ctypes.CDLL(None, use_errno=True)
libc.mmap.restype = ctypes.c_void_p
libc.mmap.argtypes = [ctypes.c_void_p, ctypes.c_size_t, ctypes.c_int, ctypes.c_int, ctypes.c_int, ctypes.c_long]
libc.munmap.argtypes = [ctypes.c_void_p, ctypes.c_size_t]


def check(is_control: bool) -> None:
    with DevCluster("--shards", "4") as cluster:
        (cluster.east / "file").write_bytes(b"old")
        descriptor = os.open(cluster.east / "file", os.O_RDWR)
        # The mmap module would close a duplicate of the descriptor, and ignore the result.
        address = libc.mmap(None, mmap.PAGESIZE, mmap.PROT_READ | mmap.PROT_WRITE, mmap.MAP_SHARED, descriptor, 0)
        ctypes.memmove(address, b"new", 3)
        cluster.inject_fault("kill", "east-0")
        time.sleep(6)
        if not is_control:
            with contextlib.suppress(OSError):
                (cluster.east / "file").read_bytes()
        libc.munmap(address, mmap.PAGESIZE)
        try:
            os.close(descriptor)
        except OSError:
            return
        if (content := (cluster.west / "file").read_bytes()) != b"new":
            raise PromiseBroken("an error from close, or b'new'", f"a successful close and {content!r}")


run_script(check)
