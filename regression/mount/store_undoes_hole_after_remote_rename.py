"""A store through a mapping restores bytes that a durable fallocate has erased.

Trigger: east maps a file, west renames it, and east opens the new name within 2 s and punches a hole. 4 s later east stores
one byte elsewhere in that page. Expected: the hole stays. Actual: the erased bytes are back in every region, because
FALLOCATE through an alias node does not evict the pages of the other node. --control renames on east.
"""

import ctypes
import mmap
import os
import time

from devcluster import DevCluster, PromiseBroken, run_script

PUNCH_HOLE_MODE = 3  # FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE


def check(is_control: bool) -> None:
    with DevCluster("--shards", "4") as cluster:
        (cluster.east / "first").write_bytes(b"0 secret end")
        renaming_mount = cluster.east if is_control else cluster.west
        with open(cluster.east / "first", "r+b") as first, mmap.mmap(first.fileno(), 0) as mapping:
            os.rename(renaming_mount / "first", renaming_mount / "second")
            descriptor = os.open(cluster.east / "second", os.O_WRONLY)
            mapping[0:1] = b"1"
            mapping.flush()
            if ctypes.CDLL(None).fallocate(descriptor, PUNCH_HOLE_MODE, ctypes.c_long(2), ctypes.c_long(6)) != 0:
                raise RuntimeError("fallocate failed")
            os.close(descriptor)
            if b"secret" in (cluster.europe / "second").read_bytes():
                raise PromiseBroken("a hole after fallocate", "the old bytes")
            time.sleep(4)
            mapping[0:1] = b"2"
            mapping.flush()
        expected, actual = b"2 " + bytes(6) + b" end", (cluster.europe / "second").read_bytes()
        if actual != expected:
            raise PromiseBroken(repr(expected), repr(actual))


run_script(check)
