"""`truncate -s 0` frees no quota while the program that writes the log runs, if that opened it with O_TRUNC.

Trigger: a program holds its log as after `program > log`, and fills the tenant. `truncate -s 0 log` then runs on the same mount, and exits.
Promise (docs/operations/tenants.md, Quotas): an emptied file counts with its previous size only until it has that size again, and `truncate -s 0` frees the rest.
Expected: the tenant, whose files are all empty, accepts a file of 4 MiB.
With --control, the program opens the log without O_TRUNC.
"""

import errno
import os
import time

from devcluster import DevCluster, PromiseBroken, run_script
from tenant_mounts import BLOCK, get_errno

MIB = 1 << 20


def check(is_control: bool) -> None:
    with DevCluster("--shards", "2") as cluster:
        directory = cluster.east / "blog"
        directory.mkdir()
        (directory / "log").write_text("previous run\n")
        cluster.run_kivo("quota", "set", "/blog", "--size", "8MiB")
        descriptor = os.open(directory / "log", os.O_WRONLY | (0 if is_control else os.O_TRUNC))
        try:
            for _ in range(8 * MIB // len(BLOCK)):
                os.write(descriptor, BLOCK)
            os.fsync(descriptor)
            cluster.run_command("truncate", "-s", "0", directory / "log")
            time.sleep(15)  # Longer than a lease, a session and the collection delay.
            print("log size:", (cluster.west / "blog/log").stat().st_size, cluster.run_kivo("quota", "list").stdout, sep="\n")
            number = get_errno(lambda: (directory / "upload").write_bytes(bytes(4 * MIB)))
        finally:
            os.close(descriptor)
        if number:
            raise PromiseBroken("a successful save of 4 MiB in an empty tenant of 8 MiB", errno.errorcode[number])


run_script(check)
