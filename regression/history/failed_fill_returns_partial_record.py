"""A read whose second page cannot be filled returns part of a saved record, and no error.

Trigger: a reader has cached one page of a log of 1,000-byte records. Its mount is cut off until its session ends,
while it reads the record that crosses into the next page.
Expected (docs/semantics.md: a follower never sees a torn record): the whole record, or EIO.
Actual: 288 bytes, because Linux returns what it had copied before the fill failed. The control leaves out the partition.
"""

import os
import time

from devcluster import DevCluster, PromiseBroken, run_script


def check(is_control: bool) -> None:
    with DevCluster("--shards", "4") as cluster:
        (cluster.east / "log").write_bytes(b"".join(b"%999d\n" % index for index in range(1000)))
        time.sleep(5)
        descriptor = os.open(cluster.west / "log", os.O_RDONLY)
        # This stands for the end of a readahead window. The offset is also the end of a block of the daemon's cache.
        os.posix_fadvise(descriptor, 0, 0, os.POSIX_FADV_RANDOM)
        os.pread(descriptor, 1000, 523_000)
        if not is_control:
            cluster.inject_fault("partition", "west-0")
        try:
            record = os.pread(descriptor, 1000, 524_000)
        except OSError:
            return
        finally:
            cluster.inject_fault("heal", "all")
            os.close(descriptor)
        if len(record) != 1000:
            raise PromiseBroken("a record of 1000 bytes, or EIO", f"{len(record)} bytes")


run_script(check)
