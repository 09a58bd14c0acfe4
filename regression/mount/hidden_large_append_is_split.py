"""Another mount's append lands inside an append of over 256 pages, if /proc hides the caller.

Trigger: a mount in another PID namespace appends records of 600 segments, while west appends too. Expected: whole records.
Actual: torn ones, because fuse_direct_io marks no request as the last of its call. --control uses a mount that sees the caller.
"""

import os
import threading

from devcluster import DevCluster, PromiseBroken, run_script
from extra_mount import mount_in_pid_namespace


def check(is_control: bool) -> None:
    with DevCluster("--shards", "4") as cluster, mount_in_pid_namespace(cluster) as mount:
        flags, finished = os.O_WRONLY | os.O_CREAT | os.O_APPEND | os.O_DSYNC, threading.Event()
        log, other_log = (os.open(root / "log", flags) for root in (cluster.east if is_control else mount, cluster.west))

        def append_bytes() -> None:
            while not finished.is_set():
                os.write(other_log, b"w")

        appender = threading.Thread(target=append_bytes, daemon=True)
        appender.start()
        for _ in range(10):
            os.writev(log, [b"<", *[b"e"] * 598, b">"])
        finished.set()
        appender.join()
        os.close(log)
        os.close(other_log)
        if (whole_count := (cluster.europe / "log").read_bytes().count(b"<" + b"e" * 598 + b">")) != 10:
            raise PromiseBroken("10 whole records", str(whole_count))


run_script(check)
