"""An unprivileged user zeroes bytes of root's set-user-ID file, and the file keeps its set-ID bits.

Trigger: user 1000, who may write the file, calls unshare(CLONE_NEWUSER) and then fallocate with FALLOC_FL_PUNCH_HOLE.
Expected: mode 775, as on a local disk. Actual: mode 6775 with the changed content, because the daemon takes CAP_FSETID in
another user namespace for the real capability. --control omits the unshare.
"""

import os
import stat
import sys

from devcluster import DevCluster, PromiseBroken, run_script

USER_ID = 1000
CALLER_SOURCE = f"""
import ctypes, os, sys
CLONE_NEWUSER, PUNCH_HOLE_MODE = 0x10000000, 3
libc = ctypes.CDLL(None)
os.setgroups([]), os.setgid({USER_ID}), os.setuid({USER_ID})
if sys.argv[2] == "unshare" and libc.unshare(CLONE_NEWUSER) != 0:
    sys.exit("unprivileged user namespaces are disabled")
descriptor = os.open(sys.argv[1], os.O_WRONLY)
libc.fallocate(descriptor, PUNCH_HOLE_MODE, ctypes.c_long(2), ctypes.c_long(3))
os.close(descriptor)
"""


def check(is_control: bool) -> None:
    with DevCluster("--shards", "4") as cluster:
        path, original = cluster.east / "program", b"0123456789"
        path.write_bytes(original)
        os.chown(path, 0, USER_ID)
        os.chmod(path, 0o6775)
        cluster.run_command(sys.executable, "-c", CALLER_SOURCE, path, "plain" if is_control else "unshare")
        content, mode = (cluster.west / "program").read_bytes(), stat.S_IMODE(os.stat(cluster.west / "program").st_mode)
        if content != original and mode != 0o775:
            raise PromiseBroken("mode 775 after the change", f"mode {mode:o} with {content!r}")


run_script(check)
