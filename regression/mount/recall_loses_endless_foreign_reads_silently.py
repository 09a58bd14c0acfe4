"""A series of direct reads from another file system into a shared mapping loses one at a recall, and msync succeeds.

Trigger: a process reads one file after another from the delayed European mount into a mapping on the eastern one, for longer than
a recall waits. West overwrites a byte beyond the mapping meanwhile.
Expected (promise 1): the sources' content in the file, or an error. With --control west writes after the reads.
"""

import mmap
import os
import threading

from devcluster import DevCluster, PromiseBroken, run_script

BLOCK_SIZE, BLOCK_COUNT = 128 << 10, 24
SIZE = BLOCK_SIZE * BLOCK_COUNT


def check(is_control: bool) -> None:
    with DevCluster("--shards", "4") as cluster:
        blocks = [os.urandom(BLOCK_SIZE) for _ in range(BLOCK_COUNT)]
        for index, block in enumerate(blocks):
            (cluster.west / str(index)).write_bytes(block)
        (cluster.east / "destination").write_bytes(bytes(SIZE + 1))
        # O_APPEND makes the reads direct on every kernel.
        sources = [os.open(cluster.europe / str(index), os.O_RDWR | os.O_APPEND) for index in range(BLOCK_COUNT)]
        mapping = mmap.mmap(os.open(cluster.east / "destination", os.O_RDWR), SIZE)
        mapping[:] = bytes(SIZE)
        writer = threading.Timer(0.1, os.pwrite, [os.open(cluster.west / "destination", os.O_WRONLY), b"w", SIZE])
        cluster.inject_fault("delay", "europe-0", "300ms")
        try:
            if not is_control:
                writer.start()
            for index, source in enumerate(sources):
                os.preadv(source, [memoryview(mapping)[index * BLOCK_SIZE :][:BLOCK_SIZE]], 0)
            if is_control:
                writer.start()
            writer.join()
            mapping.flush()
        except OSError:
            if is_control:
                raise
            return
        if (copy := (cluster.west / "destination").read_bytes()[:SIZE]) != b"".join(blocks):
            raise PromiseBroken("the sources' content, or an error", f"{copy.count(bytes(BLOCK_SIZE))} blocks of zeros")


run_script(check)
