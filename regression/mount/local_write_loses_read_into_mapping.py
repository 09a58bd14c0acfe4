"""A read into a shared mapping is lost if the same mount writes to another byte of its page meanwhile.

Trigger: east reads a file of europe into half of a mapped page, over a delayed link, and another thread overwrites the page's last byte.
Expected: an error, or the source's content in the file. Actual: zeros, because fuse_direct_io drops the page that the read has pinned.
With --control the write follows the read.
"""

import mmap
import os
import threading

from devcluster import DevCluster, PromiseBroken, run_script

READ_SIZE = mmap.PAGESIZE // 2


def check(is_control: bool) -> None:
    with DevCluster("--shards", "4") as cluster:
        content = os.urandom(1 << 20)
        (cluster.europe / "source").write_bytes(content)
        (cluster.east / "destination").write_bytes(bytes(mmap.PAGESIZE))
        # O_APPEND makes the read direct on every kernel.
        with (
            open(cluster.east / "source", "a+b") as source,
            open(cluster.east / "destination", "r+b") as destination,
            mmap.mmap(destination.fileno(), READ_SIZE) as mapping,
        ):
            mapping[:] = bytes(READ_SIZE)
            cluster.inject_fault("delay", "east-0", "200ms")
            writer = threading.Timer(0.1, os.pwrite, [destination.fileno(), b"w", mmap.PAGESIZE - 1])
            if not is_control:
                writer.start()
            os.preadv(source.fileno(), [mapping], 0)
            if is_control:
                writer.start()
            writer.join()
            cluster.inject_fault("heal", "all")
            mapping.flush()
        if (copy := (cluster.europe / "destination").read_bytes()[:READ_SIZE]) != content[:READ_SIZE]:
            raise PromiseBroken("the source's content", f"{copy.count(0)} zeros in {READ_SIZE} bytes")


run_script(check)
