"""Under a lock, RWF_APPEND writes at the size from before another mount's truncation, if /proc hides the caller.

Trigger: a mount in another PID namespace has a log open, west truncates the log under flock, and the first mount then takes
the lock and appends with RWF_APPEND. Expected: the log is that record (docs/guide/mounting.md, Limits: a lock guards such an append).
Actual: 1,000 zeros precede it, because a lock only raises the kernel's size. --control uses a mount whose daemon sees the caller.
"""

import fcntl
import os

from devcluster import DevCluster, PromiseBroken, run_script
from extra_mount import mount_in_pid_namespace

RECORD = b"record\n"


def check(is_control: bool) -> None:
    with DevCluster("--shards", "4") as cluster, mount_in_pid_namespace(cluster) as mount:
        (cluster.west / "log").write_bytes(b"x" * 1000)
        with open((cluster.east if is_control else mount) / "log", "r+b", buffering=0) as log:
            with open(cluster.west / "log", "r+b", buffering=0) as rotated_log:
                fcntl.flock(rotated_log, fcntl.LOCK_EX)
                rotated_log.truncate(0)
            fcntl.flock(log, fcntl.LOCK_EX)
            os.pwritev(log.fileno(), [RECORD], 0, os.RWF_APPEND)
        if (content := (cluster.europe / "log").read_bytes()) != RECORD:
            raise PromiseBroken(repr(RECORD), f"{len(content)} bytes, {content.count(0)} of them zeros")


run_script(check)
