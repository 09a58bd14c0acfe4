"""Stores to the mapped header of a log replace another mount's saved records with zeros.

Trigger: east maps a header of 100 bytes, and west saves 8,000 bytes of records. East stores to byte 0, calls msync and fstat,
and stores to byte 0 again. There is no fault. Expected: the records are unchanged. Actual: bytes 100 to 4,095 are zeros in every
region: the first write-back erases the page beyond the kernel's outdated size. --control appends before east opens the file.
"""

import mmap
import os
import time

from devcluster import DevCluster, PromiseBroken, run_script

HEADER, RECORDS = b"0" * 100, b"r" * 8000


def append_records(cluster: DevCluster) -> None:
    with open(cluster.west / "log", "ab", buffering=0) as log:
        log.write(RECORDS)
        os.fsync(log.fileno())


def check(is_control: bool) -> None:
    with DevCluster("--shards", "4") as cluster:
        (cluster.east / "log").write_bytes(HEADER)
        if is_control:
            append_records(cluster)
        with open(cluster.east / "log", "r+b") as log, mmap.mmap(log.fileno(), len(HEADER)) as header:
            if not is_control:
                append_records(cluster)
            if header[:] != HEADER:
                raise PromiseBroken(repr(HEADER), repr(header[:]))
            time.sleep(4)  # This exceeds every lease.
            for counter in (b"1", b"2"):
                header[0:1] = counter
                header.flush()
                os.fstat(log.fileno())
        records = (cluster.europe / "log").read_bytes()[len(HEADER) :]
        if records != RECORDS:
            raise PromiseBroken(f"the {len(RECORDS)} saved bytes", f"{len(records)} bytes with {records.count(0)} zeros")


run_script(check)
