"""A hidden root cannot set the times of its open file after another mount has given that file away.

Trigger: root, outside the daemon's PID namespace, opens its file for writing. West calls chown, and root then calls futimens.
Expected: success. Actual: EPERM, because the kernel admits root as the former owner, so nothing shows that it has CAP_FOWNER.
With --control the daemon sees the caller.
"""

import os

from devcluster import DevCluster, PromiseBroken, run_script
from extra_mount import ExtraMount

NOBODY_ID = 65534


def check(is_control: bool) -> None:
    with DevCluster("--shards", "4") as cluster, ExtraMount(cluster, is_hidden=not is_control) as mount:
        (cluster.west / "file").touch()
        descriptor = os.open(mount.path / "file", os.O_WRONLY)
        os.chown(cluster.west / "file", NOBODY_ID, NOBODY_ID)
        try:
            os.utime(descriptor, (1, 1))
        except PermissionError as error:
            raise PromiseBroken("futimens to succeed", str(error)) from None
        finally:
            os.close(descriptor)


run_script(check)
