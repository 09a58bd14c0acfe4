"""Trigger: a program has written and synced a 12 MiB file of a 16 MiB tenant, and keeps it open. The daemon restarts.
The program shrinks the file to 1 MiB through the same descriptor, and calls fsync. Another mount then saves 8 MiB.
Promise (docs/operations/tenants.md, Quotas): a truncation after the descriptor's first write "frees the quota at once".
Expected: the save succeeds. The control has no restart.
"""

import errno
import os
import time

from devcluster import DevCluster, PromiseBroken, run_script
from tenant_mounts import get_errno

MIB = 1 << 20


def check(is_control: bool) -> None:
    with DevCluster("--shards", "2") as cluster:
        (cluster.east / "blog").mkdir()
        cluster.run_kivo("quota", "set", "/blog", "--size", "16MiB")
        descriptor = os.open(cluster.east / "blog/database", os.O_RDWR | os.O_CREAT)
        os.write(descriptor, b"o" * (12 * MIB))
        os.fsync(descriptor)
        if not is_control:
            cluster.restart_daemon("east-0")
        os.ftruncate(descriptor, MIB)
        os.fsync(descriptor)
        time.sleep(15)
        number = get_errno(lambda: (cluster.west / "blog/upload").write_bytes(bytes(8 * MIB)))
        os.close(descriptor)
        if number:
            raise PromiseBroken("a save of 8 MiB beside 1 MiB, under a limit of 16 MiB", errno.errorcode[number])


run_script(check)
