"""A read into a shared mapping is lost if the same mount opens the mapped file meanwhile.

Trigger: east reads a file of europe into a mapped page, over a delayed link, and another thread opens the mapped file with O_RDWR.
Expected: an error, or the source's content in the file. Actual: zeros, because the open drops the page that the read has pinned.
With --control the open follows the read. --synced calls msync before the read, and --read-only opens with O_RDONLY.
"""

import mmap
import os
import sys
import threading

from devcluster import DevCluster, PromiseBroken, run_script


def check(is_control: bool) -> None:
    with DevCluster("--shards", "4") as cluster:
        content, path = os.urandom(1 << 20), cluster.east / "destination"
        (cluster.europe / "source").write_bytes(content)
        path.write_bytes(bytes(mmap.PAGESIZE))
        # O_APPEND makes the read direct on every kernel.
        with open(cluster.east / "source", "a+b") as source, open(path, "r+b") as destination, mmap.mmap(destination.fileno(), 0) as mapping:
            mapping[:] = bytes(mmap.PAGESIZE)
            if "--synced" in sys.argv:
                mapping.flush()
            cluster.inject_fault("delay", "east-0", "300ms")
            flags, descriptors = os.O_RDONLY if "--read-only" in sys.argv else os.O_RDWR, []
            # A path through /proc needs no lookup on the delayed link.
            opener = threading.Timer(0.1, lambda: descriptors.append(os.open(f"/proc/self/fd/{destination.fileno()}", flags)))
            if not is_control:
                opener.start()
            os.preadv(source.fileno(), [mapping], 0)
            if is_control:
                opener.start()
            opener.join()
            cluster.inject_fault("heal", "all")
            os.close(descriptors[0])
            mapping.flush()
        if (copy := (cluster.europe / "destination").read_bytes()) != content[: mmap.PAGESIZE]:
            raise PromiseBroken("the source's content", f"{copy.count(0)} zeros in {len(copy)} bytes")


run_script(check)
