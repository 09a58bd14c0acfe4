"""After a daemon restart, a descriptor that has emptied a file of a full tenant cannot fill it again, so the saved file is destroyed.

Trigger: a descriptor is opened with O_TRUNC as by `dump > file`, and the daemon is restarted before the first write. The descriptor has
no unsaved change, and keeps working. With --partition, the mount is cut off for 16 s instead.
Promise (docs/operations/tenants.md, Quotas): an emptied file counts with its previous size, "so its writer can fill it again".
Expected: the descriptor writes as many bytes as the file had.
With --control, there is no fault.
"""

import errno
import os
import sys
import time

from devcluster import DevCluster, PromiseBroken, run_script
from polling import wait_until
from tenant_mounts import get_errno

MIB = 1 << 20


def check(is_control: bool) -> None:
    with DevCluster("--shards", "2") as cluster:
        directory = cluster.east / "blog"
        directory.mkdir()
        (directory / "dump").write_bytes(b"o" * MIB)
        (directory / "archive").write_bytes(b"a" * (8 * MIB))
        cluster.run_kivo("quota", "set", "/blog", "--size", "8MiB")
        descriptor = os.open(directory / "dump", os.O_WRONLY | os.O_TRUNC)
        os.close(os.dup(descriptor))  # A shell closes its first descriptor.
        time.sleep(2)
        if not is_control and "--partition" in sys.argv:
            cluster.inject_fault("partition", "east-0")
            time.sleep(16)
            cluster.inject_fault("heal", "all")
        elif not is_control:
            cluster.restart_daemon("east-0")
        wait_until(lambda: get_errno(lambda: os.listdir(directory)) == 0, "the mount has a session")
        time.sleep(15)  # The previous session ends.
        number = get_errno(lambda: [os.write(descriptor, b"n" * (MIB // 8)) for _ in range(8)])
        number = get_errno(lambda: os.close(descriptor)) or number
        size = (cluster.west / "blog/dump").stat().st_size
        if number or size != MIB:
            raise PromiseBroken(f"an overwrite of {MIB} bytes", f"{errno.errorcode.get(number)} and {size} bytes left")


run_script(check)
