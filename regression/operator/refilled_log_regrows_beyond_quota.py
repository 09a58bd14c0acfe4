"""Trigger: a program replaces a 12 MiB log of a 16 MiB tenant with as many bytes, syncs it, and keeps it open. `truncate -s 0` then rotates the log,
and another file takes the freed 12 MiB. The daemon restarts, and the program appends 12 MiB.
Promise (docs/operations/tenants.md, Quotas; T14): an emptied file keeps its quota only "until it has that size again".
Expected: EDQUOT within one allowance of the limit. The control has no restart.
"""

import os
import time

from devcluster import DevCluster, PromiseBroken, run_script
from tenant_mounts import get_errno

MIB = 1 << 20


def check(is_control: bool) -> None:
    with DevCluster("--shards", "2") as cluster:
        directory = cluster.east / "blog"
        directory.mkdir()
        (directory / "log").write_bytes(b"o" * (12 * MIB))
        cluster.run_kivo("quota", "set", "/blog", "--size", "16MiB")
        descriptor = os.open(directory / "log", os.O_WRONLY | os.O_TRUNC | os.O_APPEND)

        def append_records() -> None:
            for _ in range(96):
                os.write(descriptor, b"n" * (MIB // 8))

        append_records()
        os.fsync(descriptor)
        cluster.run_command("truncate", "-s", "0", cluster.west / "blog/log")
        (cluster.west / "blog/upload").write_bytes(bytes(12 * MIB))
        if not is_control:
            cluster.restart_daemon("east-0")
        time.sleep(15)
        get_errno(append_records)
        os.close(descriptor)
        if (usage := sum(path.stat().st_size for path in (cluster.west / "blog").iterdir())) > 18 * MIB:
            raise PromiseBroken("at most 18 MiB under a limit of 16 MiB", f"{usage / MIB} MiB")


run_script(check)
