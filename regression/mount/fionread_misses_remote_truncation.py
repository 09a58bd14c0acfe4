"""Trigger: another mount rewrites a file with shorter content, and closes it. This mount then locks a descriptor that was already open, and asks FIONREAD.
Promise: a save is also visible through descriptors that were already open.
Expected: 100, the new size. Actual: 5000, the old one.
With --control the new content is longer.
"""

import fcntl
import os
import struct
import termios

from devcluster import DevCluster, PromiseBroken, run_script


def check(is_control: bool) -> None:
    with DevCluster("--shards", "4") as cluster:
        (cluster.west / "file").write_bytes(b"a" * 5000)
        descriptor = os.open(cluster.east / "file", os.O_RDONLY)
        expected = 9000 if is_control else 100
        (cluster.west / "file").write_bytes(b"b" * expected)
        fcntl.flock(descriptor, fcntl.LOCK_SH)
        (actual,) = struct.unpack("i", fcntl.ioctl(descriptor, termios.FIONREAD, bytes(4)))
        os.close(descriptor)
        if actual != expected:
            raise PromiseBroken(f"{expected} available bytes", str(actual))


run_script(check)
