"""An asynchronous write with RWF_NOAPPEND (Linux 6.9) at the kernel's size is appended, against pwritev2(2).

Trigger: west appends to a log that east has open with O_APPEND. East then writes at the old size with AIO, or with --io-uring.
Expected: west's record is replaced, or the call fails with EOPNOTSUPP. Actual: the bytes are appended, because fuse_write_flags
makes the request equal to that of an append. --control writes below the old size.
"""

import errno
import os

from asynchronous_io import create_queue
from devcluster import DevCluster, PromiseBroken, run_script

RWF_NOAPPEND = 0x20


def check(is_control: bool) -> None:
    with DevCluster("--shards", "4") as cluster:
        (cluster.east / "log").write_bytes(b"head")
        queue, offset, expected = create_queue(), 0 if is_control else 4, bytearray(b"headwest")
        with open(os.open(cluster.east / "log", os.O_WRONLY | os.O_APPEND), "wb") as log:
            with open(cluster.west / "log", "ab") as other_log:
                other_log.write(b"west")
            try:
                queue.run_request(queue.WRITE, log.fileno(), bytearray(b"east"), offset, RWF_NOAPPEND)
                expected[offset : offset + 4] = b"east"
            except OSError as error:
                if error.errno != errno.EOPNOTSUPP:
                    raise
        if (actual := (cluster.europe / "log").read_bytes()) != expected:
            raise PromiseBroken(repr(bytes(expected)), repr(actual))


run_script(check)
