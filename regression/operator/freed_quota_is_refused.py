"""A call that fits a tenant's quota fails with EDQUOT, if another shard has freed the space.

Trigger: a tenant of 1 GiB holds a log of 20 MiB, which is truncated. 5 s later the tenant holds no byte, and `df` says so.
A program then allocates 1,010 MiB for a file of another shard. That shard still has the maximum from before the truncation.
Promise (docs/operations/tenants.md, Quotas): --size limits the sum of the files' sizes, and EDQUOT is for "a call that would exceed a limit".
Expected: fallocate succeeds.
With --control, the log is empty from the start.
"""

import errno
import os
import time

from devcluster import DevCluster, PromiseBroken, run_script
from tenant_mounts import get_errno

MIB = 1 << 20
SHARD_SHIFT = 56


def check(is_control: bool) -> None:
    with DevCluster("--shards", "8") as cluster:
        (cluster.east / "blog").mkdir()
        for index in range(12):
            (cluster.west / f"blog/{index}").mkdir()
        by_shard = {path.stat().st_ino >> SHARD_SHIFT: path for path in (cluster.west / "blog").iterdir()}
        log_path, image_path = (directory / "file" for directory in list(by_shard.values())[:2])
        log_path.write_bytes(b"" if is_control else b"x" * (20 * MIB))
        cluster.run_kivo("quota", "set", "/blog", "--size", "1GiB")
        os.truncate(log_path, 0)
        time.sleep(5)
        usage = os.statvfs(log_path)
        used_size = (usage.f_blocks - usage.f_bfree) * usage.f_bsize
        with open(image_path, "wb") as file:
            number = get_errno(lambda: os.posix_fallocate(file.fileno(), 0, 1010 * MIB))
        if number:
            raise PromiseBroken("a successful fallocate of 1,010 MiB", f"{errno.errorcode[number]}, with {used_size} bytes of 1,024 MiB in use")


run_script(check)
