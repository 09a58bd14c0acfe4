"""A store to bytes that another mount has appended is lost, although msync, fsync and close succeed.

Trigger: east maps a file of 100 bytes and west appends 200. East sees those in its mapping, and stores at offset 150.
Expected: the file has the store. Actual: it does not. The daemon fills the page with the new content but leaves the
kernel's size at 100, and write-back ends there. --control appends before east opens the file.
"""

import ctypes
import mmap
import os
import time

from devcluster import DevCluster, PromiseBroken, run_script

MS_SYNC = 4
STORE_OFFSET, STORED = 150, b"DONE"

libc = ctypes.CDLL(None, use_errno=True)
libc.mmap.restype = ctypes.c_void_p
libc.mmap.argtypes = [ctypes.c_void_p, ctypes.c_size_t, ctypes.c_int, ctypes.c_int, ctypes.c_int, ctypes.c_long]
libc.msync.argtypes = [ctypes.c_void_p, ctypes.c_size_t, ctypes.c_int]
libc.munmap.argtypes = [ctypes.c_void_p, ctypes.c_size_t]


def append_record(cluster: DevCluster) -> None:
    with open(cluster.west / "queue", "ab") as queue:
        queue.write(b"b" * 200)


def check(is_control: bool) -> None:
    with DevCluster("--shards", "4") as cluster:
        (cluster.east / "queue").write_bytes(b"a" * 100)
        if is_control:
            append_record(cluster)
        descriptor = os.open(cluster.east / "queue", os.O_RDWR)
        address = libc.mmap(None, mmap.PAGESIZE, mmap.PROT_READ | mmap.PROT_WRITE, mmap.MAP_SHARED, descriptor, 0)
        if not is_control:
            append_record(cluster)
        time.sleep(4)  # This exceeds every lease.
        if ctypes.string_at(address + STORE_OFFSET, 4) != b"bbbb":
            os.fstat(descriptor)  # A mapping may miss an extension until a stat.
        ctypes.memmove(address + STORE_OFFSET, STORED, len(STORED))
        is_saved = libc.msync(address, mmap.PAGESIZE, MS_SYNC) == 0
        libc.munmap(address, mmap.PAGESIZE)
        if not is_saved:
            return
        os.fsync(descriptor)
        os.close(descriptor)
        actual = (cluster.europe / "queue").read_bytes()[STORE_OFFSET : STORE_OFFSET + len(STORED)]
        if actual != STORED:
            raise PromiseBroken(f"{STORED!r} at offset {STORE_OFFSET} after msync", repr(actual))


run_script(check)
