"""A direct read from another file system into a shared mapping is lost if another mount writes to the mapped file meanwhile.

Trigger: a process reads from the delayed European mount into a mapping on the eastern one, and west overwrites a byte beyond the mapping.
Expected: the mapping has the source's content. Actual: it has zeros, because the eastern daemon sees no request for that read,
and invalidate_complete_folio2 ignores pins. With --control west writes after the read.
"""

import mmap
import os
import threading

from devcluster import DevCluster, PromiseBroken, run_script

SIZE = 64 << 10


def check(is_control: bool) -> None:
    with DevCluster("--shards", "4") as cluster:
        content = os.urandom(SIZE)
        (cluster.west / "source").write_bytes(content)
        (cluster.east / "destination").write_bytes(bytes(2 * SIZE))
        with (
            open(cluster.europe / "source", "r+b") as source,
            open(cluster.east / "destination", "r+b") as destination,
            open(cluster.west / "destination", "r+b", buffering=0) as other_writer,
            mmap.mmap(destination.fileno(), SIZE) as mapping,
        ):
            mapping[:] = bytes(SIZE)
            cluster.inject_fault("delay", "europe-0", "300ms")
            writer = threading.Timer(0.1, os.pwrite, args=[other_writer.fileno(), b"w", SIZE])
            if not is_control:
                writer.start()
            os.preadv(source.fileno(), [mapping], 0)
            if is_control:
                writer.start()
            writer.join()
            cluster.inject_fault("heal", "all")
            mapping.flush()
        if (copy := (cluster.europe / "destination").read_bytes()[:SIZE]) != content:
            raise PromiseBroken("the source's content", f"{copy.count(0)} zeros in {SIZE} bytes")


run_script(check)
