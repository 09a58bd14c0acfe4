"""Data that read(2) puts into a shared mapping is lost, although read, msync, fsync and close succeed.

Trigger: one thread on one mount maps a file, calls pwrite and fsync, and copies that block with pread into the mapping.
Expected: the file has the copy. Actual: it has the old bytes, because the daemon drops the file's pages while the direct
read has pinned them, so the reply fills pages that have left the page cache. --control reads into a buffer and stores that.
"""

import mmap
import os

from devcluster import DevCluster, PromiseBroken, run_script

BLOCK_SIZE = 8192
FILE_COUNT = 10


def check(is_control: bool) -> None:
    with DevCluster("--shards", "4") as cluster:
        new_block, lost_count = b"N" * BLOCK_SIZE, 0
        for index in range(FILE_COUNT):
            name = f"file-{index}"
            (cluster.east / name).write_bytes(b"o" * 2 * BLOCK_SIZE)
            descriptor = os.open(cluster.east / name, os.O_RDWR)
            with mmap.mmap(descriptor, 2 * BLOCK_SIZE) as mapping, memoryview(mapping)[BLOCK_SIZE:] as second_block:
                if second_block[0] != ord("o"):
                    raise RuntimeError("the mapping lacks the initial content")
                os.pwrite(descriptor, new_block, 0)
                os.fsync(descriptor)
                if is_control:
                    second_block[:] = os.pread(descriptor, BLOCK_SIZE, 0)
                elif os.preadv(descriptor, [second_block], 0) != BLOCK_SIZE:
                    raise RuntimeError("the read was short")
                mapping.flush()
            os.fsync(descriptor)
            os.close(descriptor)
            lost_count += (cluster.west / name).read_bytes() != 2 * new_block
        if lost_count:
            raise PromiseBroken("the copied block in every file", f"the old block in {lost_count} of {FILE_COUNT}")


run_script(check)
