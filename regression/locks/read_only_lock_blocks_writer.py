"""A client with a read-only certificate blocks a writer for good.

Trigger: a mount with a read-only certificate takes a shared flock and keeps it. Another mount waits for an exclusive one.
Expected: the writer gets the lock within a minute, and the reader can no longer read the file under its lock.
In the control the reader unlocks after 2 s.
"""

import errno
import fcntl
import os
import subprocess
import time

from devcluster import DevCluster, PromiseBroken, run_script
from tenant_mounts import get_errno, mount_with_certificate, require_equal

LOCK_TIMEOUT = 60


def check(is_control: bool) -> None:
    with DevCluster("--shards", "2") as cluster, mount_with_certificate(cluster, "reader", "--read-only") as mount:
        (cluster.east / "file").write_text("old")
        reader = os.open(mount / "file", os.O_RDONLY)
        try:
            fcntl.flock(reader, fcntl.LOCK_SH)
            with subprocess.Popen(["flock", "--timeout", str(LOCK_TIMEOUT), cluster.east / "file", "true"]) as writer:
                time.sleep(2)
                require_equal("the status of the writer while the reader has the lock", None, writer.poll())
                if is_control:
                    fcntl.flock(reader, fcntl.LOCK_UN)
            if writer.returncode != 0:
                raise PromiseBroken(f"the writer's lock within {LOCK_TIMEOUT} s", f"status {writer.returncode} from flock")
            (cluster.east / "file").write_text("new")
            require_equal("the reader's errno", 0 if is_control else errno.EIO, get_errno(lambda: os.pread(reader, 3, 0)))
        finally:
            # The close reports the lost lock too.
            get_errno(lambda: os.close(reader))


run_script(check)
