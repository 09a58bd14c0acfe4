"""A hidden root's chmod fails with ESTALE or EPERM on an inode that it reaches without a LOOKUP.

Trigger: root, outside the daemon's PID namespace, gives a bind-mounted file to user 33, writes it, waits, and calls chmod by path.
No other mount is used. Expected: success. With --control the daemon sees the caller.
--directory: fchmod of a directory whose mode, not owner, another mount has changed. --root: chmod of the mount point after another mount's chgrp.
"""

import os
import sys
import time

from devcluster import DevCluster, PromiseBroken, run_script
from extra_mount import ExtraMount

USER_ID, IDLE_TIME = 33, 12


def check(is_control: bool) -> None:
    with DevCluster("--shards", "4") as cluster, ExtraMount(cluster, is_hidden=not is_control) as mount:
        target = bind_path = cluster.scratch / "bound"
        errors = []
        try:
            if "--root" in sys.argv:
                os.chown(target := mount.path, USER_ID, USER_ID)
                os.chown(cluster.west, -1, USER_ID + 1)
            elif "--directory" in sys.argv:
                (path := mount.path / "directory").mkdir()
                os.chown(target := os.open(path, os.O_RDONLY), USER_ID, USER_ID)
                for mode in (0o750, 0o770):
                    (cluster.east / path.name).chmod(mode)
                    path.stat()
                time.sleep(IDLE_TIME)
            else:
                (mount.path / "file").touch()
                bind_path.touch()
                cluster.run_command("mount", "--bind", mount.path / "file", bind_path)
                os.chown(bind_path, USER_ID, USER_ID)
                bind_path.write_bytes(b"data")
                time.sleep(IDLE_TIME)
            for _ in range(3):
                try:
                    os.chmod(target, 0o775)
                except OSError as error:
                    errors.append(error.strerror)
        finally:
            cluster.run_command("umount", "--lazy", bind_path, check=False)
    if errors:
        raise PromiseBroken("3 successful calls of chmod", str(errors))


run_script(check)
