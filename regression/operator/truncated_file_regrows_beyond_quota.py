"""A file that truncate(2) empties while it has a buffered write grows to its old size again without any check of the quota.

Trigger: a program writes 7 MiB to a log without O_APPEND, and truncate(2) empties that before the last write is committed. The next log
then uses the freed space. At the end, each program writes one more line at its old offset. One mount and one shard write.
Promise (docs/operations/tenants.md, Quotas): usage can exceed `--size` "by one allowance for each mount and shard that are writing".
Expected: at most 9 MiB under a limit of 8 MiB.
With --control, fsync precedes each truncation.
"""

import contextlib
import os
import time

from devcluster import DevCluster, PromiseBroken, run_script

MIB = 1 << 20
FILE_COUNT = 5


def check(is_control: bool) -> None:
    with DevCluster("--shards", "1") as cluster:
        directory = cluster.east / "blog"
        directory.mkdir()
        cluster.run_kivo("quota", "set", "/blog", "--size", "8MiB")
        descriptors = []
        for index in range(FILE_COUNT):
            descriptors.append(descriptor := os.open(directory / f"log-{index}", os.O_WRONLY | os.O_CREAT))
            os.write(descriptor, b"l" * (6 * MIB + MIB // 2))
            os.fsync(descriptor)
            os.write(descriptor, b"l" * (MIB // 2))
            if is_control:
                os.fsync(descriptor)
            os.truncate(directory / f"log-{index}", 0)
            time.sleep(0.5)
        for descriptor in descriptors:
            with contextlib.suppress(OSError):
                os.write(descriptor, b"line\n")
        for descriptor in descriptors:
            os.close(descriptor)
        print(cluster.run_kivo("quota", "list").stdout)
        if (usage := sum(path.stat().st_size for path in (cluster.west / "blog").iterdir())) > 9 * MIB:
            raise PromiseBroken("at most 9 MiB under a limit of 8 MiB", f"{usage / MIB:.1f} MiB")


run_script(check)
