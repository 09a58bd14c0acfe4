"""A lock that nobody took is lost, because another region has locked a different file of its directory.

Trigger: a job in europe takes flock just after europe is cut off. After its session has ended, east and west lock another file there.
Expected: after the heal the mount has reclaimed the lock, so the unlock succeeds.
In the control nobody locks the other file.
"""

import fcntl
import os
import time

from devcluster import DevCluster, PromiseBroken, run_script
from polling import poll_until


def check(is_control: bool) -> None:
    with DevCluster("--shards", "4") as cluster:
        # Europe owns its directories only after its failback.
        time.sleep(9)
        directory = cluster.europe / "jobs"
        directory.mkdir()
        (directory / "other").touch()
        lock = os.open(directory / "lock", os.O_RDWR | os.O_CREAT)
        fcntl.flock(lock, fcntl.LOCK_EX)
        fcntl.flock(lock, fcntl.LOCK_UN)
        time.sleep(2)
        cluster.inject_fault("partition", "europe")
        fcntl.flock(lock, fcntl.LOCK_EX)
        time.sleep(13)
        # One of them is the acting owner.
        for mount in () if is_control else (cluster.east, cluster.west):
            cluster.run_command("flock", mount / "jobs/other", "true")
        cluster.inject_fault("heal", "all")
        if not poll_until(lambda: cluster.run_command("ls", directory, check=False).returncode == 0, timeout=30, interval=0.5):
            raise RuntimeError("the mount did not recover")
        try:
            fcntl.flock(lock, fcntl.LOCK_UN)
        except OSError as error:
            raise PromiseBroken("a reclaimed lock", f"{error.strerror!r} from the unlock") from None


run_script(check)
