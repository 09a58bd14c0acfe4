"""Trigger: a service on europe holds a lock on its PID file, and has an unrelated saved file open for reading. Europe's daemon is killed once.
35 s after its successor is ready, a new process on that mount calls stat and read on the unrelated file.
Expected: "Within 30 s of regaining its session, a mount gives the same answer as all others for every path, and reads every listed file."
Actual: the listed name fails with ENOMEM for every process, until the service exits.
With --control the service holds no lock.
"""

import fcntl
import os
import time

from devcluster import DevCluster, PromiseBroken, run_script

AGREEMENT_DELAY = 35


def check(is_control: bool) -> None:
    with DevCluster("--shards", "4") as cluster:
        (cluster.europe / "plugin.php").write_text("saved")
        descriptors = [os.open(cluster.europe / "service.pid", os.O_RDWR | os.O_CREAT | os.O_EXCL), os.open(cluster.europe / "plugin.php", os.O_RDONLY)]
        if not is_control:
            fcntl.flock(descriptors[0], fcntl.LOCK_EX)
        cluster.restart_daemon("europe-0")
        time.sleep(AGREEMENT_DELAY)
        for command in (["stat", "--format=%s"], ["cat"]):
            expected = cluster.run_command(*command, cluster.east / "plugin.php").stdout
            result = cluster.run_command(*command, cluster.europe / "plugin.php", check=False)
            if result.stdout != expected:
                raise PromiseBroken(f"{expected!r} from {command[0]}, as in east", repr(result.stdout + result.stderr))


run_script(check)
