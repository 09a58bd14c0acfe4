"""After a daemon restart, a descriptor cannot write again a tail that it has trimmed behind buffered growth.

Trigger: in a tenant above its limit, one descriptor empties its file, calls fsync, writes 128 KiB again, trims that to 80 KiB, and calls fsync.
The daemon then restarts, and the descriptor writes the tail.
Expected: success. "While a descriptor is open, its mount can write again what that descriptor has removed" (docs/operations/tenants.md).
--control has no restart.
"""

import os
import time

from devcluster import DevCluster, PromiseBroken, run_script
from tenant_mounts import get_errno

FILE_COUNT, FILE_SIZE, TRIMMED_SIZE = 4, 128 << 10, 80 << 10


def check(is_control: bool) -> None:
    with DevCluster("--shards", "1") as cluster:
        (tenant := cluster.east / "blog").mkdir()
        for index in range(FILE_COUNT):
            (tenant / str(index)).write_bytes(b"o" * FILE_SIZE)
        (tenant / "archive").touch()
        os.truncate(tenant / "archive", 16 << 20)
        cluster.run_kivo("quota", "set", "/blog", "--size", str(8 << 20))
        time.sleep(4)  # The mount's allowance from before the limit ends.
        descriptors = [os.open(tenant / str(index), os.O_RDWR) for index in range(FILE_COUNT)]
        for descriptor in descriptors:
            os.ftruncate(descriptor, 0)
            os.fsync(descriptor)
            os.pwrite(descriptor, b"n" * FILE_SIZE, 0)
            os.ftruncate(descriptor, TRIMMED_SIZE)
            os.fsync(descriptor)
        if not is_control:
            cluster.restart_daemon("east-0")
        tail = b"n" * (FILE_SIZE - TRIMMED_SIZE)
        numbers = [get_errno(lambda: os.pwrite(descriptor, tail, TRIMMED_SIZE)) for descriptor in descriptors]
        if any(numbers):
            raise PromiseBroken("no error", f"errno values {numbers}")


run_script(check)
