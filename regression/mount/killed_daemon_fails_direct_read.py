"""A read that bypasses the page cache fails with ECONNABORTED if the daemon dies while it serves it.

Trigger: east reads logs that west has appended to, and its daemon is killed while those reads wait for the network.
Expected: the next daemon answers the read into private memory. One into a shared mapping of the volume fails, or its data is saved.
The control has no kill.
"""

import contextlib
import mmap
import os
import time
from concurrent.futures import ThreadPoolExecutor

from devcluster import DevCluster, PromiseBroken, run_script

RECORDS = b"record\n" * 10_000
RECORDS_OFFSET = len(b"header\nearlier\n")


def check(is_control: bool) -> None:
    with DevCluster("--shards", "4") as cluster:
        descriptors = []
        for name in ("first", "second"):
            (cluster.west / name).write_bytes(b"header\n")
            with open(cluster.west / name, "ab") as log:
                log.write(b"earlier\n")
            # The mount reads an appended file directly, so the kernel sends no GETATTR before the READ.
            descriptors.append(os.open(cluster.east / name, os.O_RDONLY))
            with open(cluster.west / name, "ab") as log:
                log.write(RECORDS)
        (cluster.east / "table").write_bytes(bytes(len(RECORDS)))
        table = os.open(cluster.east / "table", os.O_RDWR)
        mapping = mmap.mmap(table, len(RECORDS))
        mapping[0] = 1
        cluster.inject_fault("delay", "east-0", "2s")
        with ThreadPoolExecutor(2) as executor:
            private_read = executor.submit(os.pread, descriptors[0], len(RECORDS), RECORDS_OFFSET)
            mapped_read = executor.submit(os.preadv, descriptors[1], [mapping], RECORDS_OFFSET)
            time.sleep(0.5)
            assert not private_read.done() and not mapped_read.done(), "a read does not wait for the network"
            if not is_control:
                cluster.inject_fault("kill", "east-0")
            cluster.inject_fault("heal", "all")
        is_saved = False
        with contextlib.suppress(OSError):
            os.fsync(table)
            is_saved = True
        with contextlib.suppress(OSError):
            mapping.close()
        for descriptor in (*descriptors, table):
            with contextlib.suppress(OSError):
                os.close(descriptor)
        print("the read into the mapping:", repr(mapped_read.exception() or mapped_read.result()))
        if (result := private_read.exception() or private_read.result()) != RECORDS:
            raise PromiseBroken("the records", repr(result)[:100])
        if not mapped_read.exception() and is_saved and (cluster.west / "table").read_bytes() != RECORDS:
            raise PromiseBroken("an error, or the records in the mapped file", "a successful read and fsync without them")


run_script(check)
