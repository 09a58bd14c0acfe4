"""A write waits over a minute for another mount's dirty mapping of an O_SYNC descriptor.

Trigger: europe stores to 4 MiB of a mapping whose descriptor has O_SYNC, and west writes one byte. There is no fault.
Expected: no call waits 30 s. Actual: the recall commits each page separately, one round trip after another.
--control omits O_SYNC.
"""

import mmap
import os
import time

from devcluster import DevCluster, PromiseBroken, run_script

FILE_SIZE = 4 << 20


def check(is_control: bool) -> None:
    with DevCluster("--shards", "4") as cluster:
        (cluster.europe / "file").write_bytes(bytes(FILE_SIZE))
        descriptor = os.open(cluster.europe / "file", os.O_RDWR if is_control else os.O_RDWR | os.O_SYNC)
        with mmap.mmap(descriptor, 0) as mapping:
            mapping[:] = b"n" * FILE_SIZE
            start_time = time.monotonic()
            with open(cluster.west / "file", "ab") as file:
                file.write(b"x")
            duration = time.monotonic() - start_time
        os.close(descriptor)
        if duration >= 30:
            raise PromiseBroken("a save within 30 s", f"{duration:.0f} s")


run_script(check)
