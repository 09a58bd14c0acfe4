"""A file whose stores were all synced cannot be renamed after the death of a host that had it mapped.

Trigger: a program on europe stores to a shared mapping and calls msync. Europe's mount is cut off for good. East renames the file to an absent name.
Expected: success, as on 4f320e9, because no store was lost. Actual: EIO. --control unmaps and closes the file before the partition.
"""

import mmap
import os
import time

from devcluster import DevCluster, PromiseBroken, run_script


def check(is_control: bool) -> None:
    with DevCluster("--shards", "4") as cluster:
        (cluster.europe / "database").write_bytes(b"old")
        descriptor = os.open(cluster.europe / "database", os.O_RDWR)
        mapping = mmap.mmap(descriptor, 3)
        mapping[:] = b"new"
        mapping.flush()
        if is_control:
            mapping.close()
            os.close(descriptor)
            time.sleep(3)
        cluster.inject_fault("partition", "europe-0")
        time.sleep(15)
        assert (cluster.east / "database").read_bytes() == b"new"
        try:
            os.rename(cluster.east / "database", cluster.east / "renamed")
        except OSError as error:
            raise PromiseBroken("rename to succeed", repr(error)) from error


run_script(check)
