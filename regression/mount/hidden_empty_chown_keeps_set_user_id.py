"""A hidden caller's chown(-1, -1) keeps the set-user-ID bit.

Trigger: root, outside the daemon's PID namespace, calls it on a file of mode 4755. Expected: mode 755, as on a local disk.
Actual: 4755, because the kernel sends the same empty SETATTR before some writes. With --control the daemon sees the caller.
--fallocate makes such a write instead, to a file with capabilities. It must keep the bit, and passes.
"""

import os
import struct
import sys
from pathlib import Path

from devcluster import DevCluster, PromiseBroken, run_script
from extra_mount import ExtraMount

# A vfs_cap_data of revision 2 that permits CAP_NET_BIND_SERVICE.
CAPABILITIES = struct.pack("<5I", 0x02000000, 1 << 10, 0, 0, 0)


def change_file(path: Path) -> str:
    """Returns the resulting mode."""
    path.touch()
    path.chmod(0o4755)
    if "--fallocate" in sys.argv:
        os.setxattr(path, "security.capability", CAPABILITIES)
        with path.open("r+b") as file:
            os.posix_fallocate(file.fileno(), 0, 1)
    else:
        os.chown(path, -1, -1)
    return f"mode {path.stat().st_mode & 0o7777:o}"


def check(is_control: bool) -> None:
    with DevCluster("--shards", "4", "--mounts-per-region", "0") as cluster, ExtraMount(cluster, is_hidden=not is_control) as mount:
        expected, actual = change_file(cluster.scratch / "file"), change_file(mount.path / "file")
        if actual != expected:
            raise PromiseBroken(expected, actual)


run_script(check)
