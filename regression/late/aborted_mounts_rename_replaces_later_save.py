"""Trigger: a rename of west's mount is delayed by 6 s in the network, and both the supervisor and the daemon are killed.
After the kernel has failed that call, east saves a newer version.
Expected: the newer version stays.
Actual: the rename replaces the saved file. No process of the mount is left that could delay the error.
With --control east saves 10.5 s after the error, which is one session term and its margin.

--unlink and --truncate replace the rename. With --publish east saves another file, and renames it into place.
"""

import os
import sys
import time

from aborted_mount import abort_mount_during
from devcluster import DevCluster, PromiseBroken, run_script
from saves import CREATE_FLAGS, save_file


def change_target(cluster: DevCluster) -> None:
    if "--unlink" in sys.argv:
        os.unlink(cluster.west / "state")
    elif "--truncate" in sys.argv:
        os.truncate(cluster.west / "state", 0)
    else:
        os.rename(cluster.west / "state.tmp", cluster.west / "state")


def check(is_control: bool) -> None:
    with DevCluster("--shards", "4") as cluster:
        with abort_mount_during(cluster, lambda: change_target(cluster)):
            if is_control:
                time.sleep(10.5)
            if "--publish" in sys.argv:
                save_file(cluster.east / "newer.tmp", b"newer", CREATE_FLAGS)
                os.rename(cluster.east / "newer.tmp", cluster.east / "state")
            else:
                save_file(cluster.east / "state", b"newer", CREATE_FLAGS)
            time.sleep(8)  # The delayed request arrives.
            path = cluster.europe / "state"
            content = path.read_text() if path.exists() else None
        if content != "newer":
            raise PromiseBroken("'newer', whose fsync and close succeeded", repr(content))


run_script(check)
