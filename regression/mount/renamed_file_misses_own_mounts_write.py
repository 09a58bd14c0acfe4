"""After another mount renames a file, two descriptors on one mount disagree about its content.

Trigger: east reads a file, west renames it, and east opens the new name within 2 s. At any later time east writes to it.
Expected: read, sendfile and a mapping of the first descriptor see the write at once. Actual: they return the old bytes,
because the second open got an alias node whose writes drop no page of the first. --control renames on east.
"""

import mmap
import os
import time

from devcluster import DevCluster, PromiseBroken, run_script


def read_by_sendfile(descriptor: int) -> bytes:
    read_end, write_end = os.pipe()
    return os.read(read_end, os.sendfile(write_end, descriptor, 0, 3))


def check(is_control: bool) -> None:
    with DevCluster("--shards", "4") as cluster:
        (cluster.east / "first").write_bytes(b"old")
        time.sleep(2)
        renaming_mount = cluster.east if is_control else cluster.west
        with open(cluster.east / "first", "rb") as reader, mmap.mmap(reader.fileno(), 3, prot=mmap.PROT_READ) as mapping:

            def read_content() -> dict[str, bytes]:
                descriptor = reader.fileno()
                return {"read": os.pread(descriptor, 3, 0), "sendfile": read_by_sendfile(descriptor), "mmap": mapping[:]}

            os.rename(renaming_mount / "first", renaming_mount / "second")
            with open(cluster.east / "second", "r+b", buffering=0) as writer:
                time.sleep(5)  # This exceeds every lease.
                read_content()
                writer.write(b"new")
                results = read_content()
        if set(results.values()) != {b"new"}:
            raise PromiseBroken("b'new' from every call after the write", str(results))


run_script(check)
