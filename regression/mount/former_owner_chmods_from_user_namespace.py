"""An unprivileged former owner sets mode 4777 on a file that now belongs to root.

Trigger: user 1000 opens its file read-only on east and calls unshare(CLONE_NEWUSER). West gives the file to root with mode
600, and 5 s later the user calls fchmod. Expected: EPERM. Actual: it succeeds in every region, because the daemon takes the
CapEff of another user namespace for real privileges and omits the check at the commit. --control omits the unshare.
"""

import os
import stat
import sys
import threading
import time

from devcluster import DevCluster, PromiseBroken, run_script

USER_ID = 1000
CALLER_SOURCE = f"""
import ctypes, os, sys, time
CLONE_NEWUSER = 0x10000000
path, marker_path, mode = sys.argv[1:]
marker = open(marker_path, "wb", buffering=0)
os.setgroups([]), os.setgid({USER_ID}), os.setuid({USER_ID})
descriptor = os.open(path, os.O_RDONLY)
if mode == "unshare" and ctypes.CDLL(None).unshare(CLONE_NEWUSER) != 0:
    sys.exit("unprivileged user namespaces are disabled")
marker.write(b"open")
while os.fstat(marker.fileno()).st_nlink:
    time.sleep(0.1)
try:
    os.fchmod(descriptor, 0o4777)
except PermissionError:
    pass
"""


def check(is_control: bool) -> None:
    with DevCluster("--shards", "4") as cluster:
        (cluster.east / "file").write_bytes(b"data")
        os.chown(cluster.east / "file", USER_ID, USER_ID)
        marker_path = cluster.scratch / "marker"
        marker_path.touch()

        def change_owner() -> None:
            while not marker_path.read_bytes():
                time.sleep(0.1)
            os.chown(cluster.west / "file", 0, 0)
            os.chmod(cluster.west / "file", 0o600)
            time.sleep(5)
            marker_path.unlink()

        threading.Thread(target=change_owner, daemon=True).start()
        mode = "plain" if is_control else "unshare"
        cluster.run_command(sys.executable, "-c", CALLER_SOURCE, cluster.east / "file", marker_path, mode)
        status = os.stat(cluster.europe / "file")
        if stat.S_IMODE(status.st_mode) != 0o600:
            raise PromiseBroken("mode 600", f"mode {stat.S_IMODE(status.st_mode):o} with owner {status.st_uid}")


run_script(check)
