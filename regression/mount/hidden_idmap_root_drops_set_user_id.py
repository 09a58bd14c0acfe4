"""On a mount with --idmap, a hidden root's fallocate clears the set-user-ID bit.

Trigger: root, outside the daemon's PID namespace, extends a file of mode 4755. Expected: the same mode, since root has CAP_FSETID.
Actual: 755, because the request has no user, no process ID and no flag for that capability. With --control the daemon sees the caller.
Before Linux 6.12 there is no --idmap, so the mount is an ordinary one, which passes.
"""

import os
import re

from devcluster import DevCluster, PromiseBroken, run_script
from extra_mount import ExtraMount


def check(is_control: bool) -> None:
    with DevCluster("--shards", "4", "--mounts-per-region", "0") as cluster:
        mount = ExtraMount(cluster, is_hidden=not is_control)
        if [int(number) for number in re.findall(r"\d+", os.uname().release)[:2]] >= [6, 12]:
            mount.arguments.append("--idmap")
        with mount:
            (path := mount.path / "file").touch()
            path.chmod(0o4755)
            with path.open("r+b") as file:
                os.posix_fallocate(file.fileno(), 0, 1)
            if (mode := path.stat().st_mode & 0o7777) != 0o4755:
                raise PromiseBroken("mode 4755", f"mode {mode:o}")


run_script(check)
