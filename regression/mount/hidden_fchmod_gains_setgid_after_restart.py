"""After a restart of the daemon, a hidden caller must not get the set-group-ID bit for a group that it is not in.

Trigger: a user has two of its directories open, the root and another. The daemon is killed, west gives both to a foreign group, and
the user calls fchmod(02770), which the kernel checks against the old group.
Expected: mode 0770, or EPERM and the previous mode. --control does not kill the daemon.
"""

import contextlib
import os
import select
import signal
import stat

from devcluster import DevCluster, PromiseBroken, run_script
from extra_mount import ExtraMount

USER_ID, GROUP_ID, FOREIGN_GROUP_ID, EXPECTED_MODE = 33, 44, 55, 0o770
NAMES = [".", "directory"]


def check(is_control: bool) -> None:
    with DevCluster("--shards", "4") as cluster, ExtraMount(cluster, is_hidden=True) as mount:
        (cluster.west / "directory").mkdir()
        for name in NAMES:
            os.chown(cluster.west / name, USER_ID, GROUP_ID)
        descriptors = [os.open(mount.path / name, os.O_RDONLY) for name in NAMES]
        if not is_control:
            signal.pidfd_send_signal(mount.daemon_pidfd, signal.SIGKILL)
            select.select([mount.daemon_pidfd], [], [])
        os.statvfs(mount.path)
        for name in NAMES:
            os.chown(cluster.west / name, USER_ID, FOREIGN_GROUP_ID)
        expected_modes = {name: stat.S_IMODE((cluster.west / name).stat().st_mode) for name in NAMES}
        os.setgroups([GROUP_ID])
        os.seteuid(USER_ID)
        try:
            for name, descriptor in zip(NAMES, descriptors):
                with contextlib.suppress(PermissionError):
                    os.fchmod(descriptor, stat.S_ISGID | EXPECTED_MODE)
                    expected_modes[name] = EXPECTED_MODE
                os.close(descriptor)
        finally:
            os.seteuid(0)
        for name in NAMES:
            if (mode := stat.S_IMODE((cluster.west / name).stat().st_mode)) != expected_modes[name]:
                raise PromiseBroken(f"mode {expected_modes[name]:o}", f"{mode:o} for {name}")


run_script(check)
