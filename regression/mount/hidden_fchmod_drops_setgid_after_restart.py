"""After a restart of the daemon, fchmod drops the set-group-ID bit, if the daemon cannot see the caller.

Trigger: a user has its own directory open, whose group is one of its supplementary groups. The daemon is killed, and the user calls fchmod(02770).
Expected: mode 02770. Actual: success and 0770, because the new daemon does not know which group the kernel has checked.
--control does not kill the daemon.
"""

import os
import select
import signal
import stat

from devcluster import DevCluster, PromiseBroken, run_script
from extra_mount import ExtraMount

USER_ID, GROUP_ID, MODE = 33, 44, 0o2770


def check(is_control: bool) -> None:
    with DevCluster("--shards", "4") as cluster, ExtraMount(cluster, is_hidden=True) as mount:
        (cluster.west / "directory").mkdir()
        os.chown(cluster.west / "directory", USER_ID, GROUP_ID)
        descriptor = os.open(mount.path / "directory", os.O_RDONLY)
        if not is_control:
            signal.pidfd_send_signal(mount.daemon_pidfd, signal.SIGKILL)
            select.select([mount.daemon_pidfd], [], [])
        os.statvfs(mount.path)
        os.setgroups([GROUP_ID])
        os.seteuid(USER_ID)
        try:
            os.fchmod(descriptor, MODE)
        finally:
            os.seteuid(0)
            os.close(descriptor)
        if (mode := stat.S_IMODE((cluster.west / "directory").stat().st_mode)) != MODE:
            raise PromiseBroken(f"mode {MODE:o}", f"{mode:o}")


run_script(check)
