"""One process on one mount exceeds a quota several times over, by appends of 2 MiB to many open files.

Trigger: in a tenant with --size 16MiB, one thread opens 60 files of one directory with O_APPEND, and appends 2 MiB to each.
Promise (docs/operations/tenants.md, Quotas): usage exceeds --size by at most one allowance (here 1 MiB) per writing mount and shard.
Expected: EDQUOT before the files hold more than 17 MiB.
With --control, the same data is appended in calls of 512 KiB.
"""

import errno
import os

from devcluster import DevCluster, PromiseBroken, run_script

MIB = 1 << 20
SHARD_COUNT = 4


def check(is_control: bool) -> None:
    with DevCluster("--shards", str(SHARD_COUNT)) as cluster:
        directory = cluster.east / "logs"
        directory.mkdir()
        cluster.run_kivo("quota", "set", "/logs", "--size", "16MiB")
        descriptors = [os.open(directory / f"log-{index}", os.O_WRONLY | os.O_CREAT | os.O_APPEND) for index in range(60)]
        call_size = MIB // 2 if is_control else 2 * MIB
        try:
            for descriptor in descriptors:
                for _ in range(2 * MIB // call_size):
                    os.write(descriptor, b"x" * call_size)
        except OSError as error:
            if error.errno != errno.EDQUOT:
                raise
        for descriptor in descriptors:
            os.close(descriptor)
        total_size = sum(path.stat().st_size for path in (cluster.west / "logs").iterdir())
        if total_size > 17 * MIB:
            raise PromiseBroken("at most 17 MiB under a limit of 16 MiB", f"{total_size / MIB:.0f} MiB")


run_script(check)
