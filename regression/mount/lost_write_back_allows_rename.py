"""A file whose mapped stores died with the daemon is closed without an error, and replaces a saved file.

Trigger: the daemon is killed while the first write-back of a file with an extended attribute waits for the network.
Expected: rename fails with EIO. Actual: only msync fails; close and rename succeed, because the slot becomes dirty only
after the request for security.capability. --control kills the daemon before the msync.
"""

import contextlib
import ctypes
import mmap
import os
import threading
import time

from devcluster import DevCluster, PromiseBroken, run_script

MS_SYNC = 4

libc = ctypes.CDLL(None, use_errno=True)
libc.mmap.restype = ctypes.c_void_p
libc.mmap.argtypes = [ctypes.c_void_p, ctypes.c_size_t, ctypes.c_int, ctypes.c_int, ctypes.c_int, ctypes.c_long]
libc.msync.argtypes = [ctypes.c_void_p, ctypes.c_size_t, ctypes.c_int]
libc.munmap.argtypes = [ctypes.c_void_p, ctypes.c_size_t]


def check(is_control: bool) -> None:
    with DevCluster("--shards", "4") as cluster:
        (cluster.east / "report").write_bytes(b"old")
        (cluster.east / "temporary").write_bytes(bytes(3))
        os.setxattr(cluster.east / "temporary", "user.type", b"report")
        cluster.inject_fault("delay", "europe-0", "300ms")
        descriptor = os.open(cluster.europe / "temporary", os.O_RDWR)
        address = libc.mmap(None, mmap.PAGESIZE, mmap.PROT_READ | mmap.PROT_WRITE, mmap.MAP_SHARED, descriptor, 0)
        ctypes.memmove(address, b"new", 3)
        killer = threading.Timer(0.05, cluster.inject_fault, ["kill", "europe-0"])
        killer.start()
        if is_control:
            killer.join()
        libc.msync(address, mmap.PAGESIZE, MS_SYNC)
        killer.join()
        cluster.inject_fault("heal", "europe-0")
        libc.munmap(address, mmap.PAGESIZE)
        with contextlib.suppress(OSError):
            os.close(descriptor)
        time.sleep(5)
        with contextlib.suppress(OSError):
            os.rename(cluster.europe / "temporary", cluster.europe / "report")
        if (content := (cluster.west / "report").read_bytes()) not in (b"old", b"new"):
            raise PromiseBroken("b'old' or b'new'", repr(content))


run_script(check)
