"""Trigger: a preadv has two segments in one mapped page, and an uncached mapped page between them. West writes during that page's fill.
Expected: the mapping has the source's content once the call, which Python repeats after EINTR, has succeeded.
In the control west does not write.
"""

import mmap
import multiprocessing
import os
import time

from devcluster import DevCluster, PromiseBroken, run_script


def save_byte(descriptor: int) -> None:
    os.pwrite(descriptor, b"w", mmap.PAGESIZE)
    os.fsync(descriptor)


def check(is_control: bool) -> None:
    with DevCluster("--shards", "2") as cluster:
        (cluster.europe / "source").write_bytes(b"x" * 300)
        (cluster.east / "destination").write_bytes(bytes(2 * mmap.PAGESIZE))
        (cluster.europe / "uncached").write_bytes(os.urandom(1 << 20))
        # O_APPEND makes the read direct on every kernel.
        source = os.open(cluster.east / "source", os.O_RDWR | os.O_APPEND)
        mapping = mmap.mmap(os.open(cluster.east / "destination", os.O_RDWR), mmap.PAGESIZE)
        uncached = mmap.mmap(os.open(cluster.east / "uncached", os.O_RDWR), 1 << 20)
        remote = os.open(cluster.west / "destination", os.O_RDWR)
        mapping[:] = bytes(mmap.PAGESIZE)
        cluster.inject_fault("delay", "east-0", "200ms")
        writer = multiprocessing.Process(target=os.fsync if is_control else save_byte, args=(remote,))
        writer.start()
        time.sleep(0.1)
        size = os.preadv(source, [memoryview(mapping)[:100], memoryview(uncached)[500000:500100], memoryview(mapping)[100:200]], 0)
        assert size == 300, f"preadv returned {size}: expected 300"
        writer.join()
        cluster.inject_fault("heal", "all")
        mapping.flush()
        if (copy := (cluster.europe / "destination").read_bytes()[:200]) != b"x" * 200:
            raise PromiseBroken("the source's content", f"{copy.count(0)} zeros in 200 bytes")


run_script(check)
