"""A read into a shared mapping is lost if another mount writes to the mapped file meanwhile.

Trigger: east reads a file of europe into a mapping, over a delayed link, and west overwrites a byte beyond the mapping.
Expected: the mapping has the source's content. Actual: it has zeros, because the recall drops the pages that the direct read
has pinned, and invalidate_complete_folio2 ignores pins. With --control west writes after the read.
"""

import mmap
import os
import threading
import time

from devcluster import DevCluster, PromiseBroken, run_script

SIZE = 64 << 10


def check(is_control: bool) -> None:
    with DevCluster("--shards", "4") as cluster:
        content = os.urandom(SIZE)
        (cluster.europe / "source").write_bytes(content)
        (cluster.east / "destination").write_bytes(bytes(2 * SIZE))
        with (
            open(cluster.east / "source", "r+b") as source,
            open(cluster.east / "destination", "r+b") as destination,
            open(cluster.west / "destination", "r+b", buffering=0) as other_writer,
            mmap.mmap(destination.fileno(), SIZE) as mapping,
        ):
            mapping[:] = bytes(SIZE)
            cluster.inject_fault("delay", "east-0", "200ms")
            writer = threading.Thread(target=os.pwrite, args=[other_writer.fileno(), b"w", SIZE])
            if not is_control:
                writer.start()
                time.sleep(0.1)
            os.preadv(source.fileno(), [mapping], 0)
            if is_control:
                writer.start()
            writer.join()
            cluster.inject_fault("heal", "all")
            mapping.flush()
        if (copy := (cluster.europe / "destination").read_bytes()[:SIZE]) != content:
            raise PromiseBroken("the source's content", f"{copy.count(0)} zeros in {SIZE} bytes")


run_script(check)
