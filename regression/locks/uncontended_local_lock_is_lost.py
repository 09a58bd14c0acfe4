"""Trigger: europe is cut off for 13 s. Just after the cut, a job there takes flock on a file that only europe locks, and keeps it.
No other mount asks for that lock.
Expected: after the heal the mount has reclaimed the lock, so another process can save an unrelated file there. A mount loses a lock
only if its daemon dies, it is evicted, or another mount takes the lock.
The control takes the lock one second before the cut.
"""

import fcntl
import os
import time

from devcluster import DevCluster, PromiseBroken, run_script
from polling import poll_until


def check(is_control):
    with DevCluster("--shards", "4") as cluster:
        # Europe owns its directories only after its failback.
        time.sleep(9)
        directory = cluster.europe / "jobs"
        directory.mkdir()
        lock = os.open(directory / "lock", os.O_RDWR | os.O_CREAT)
        fcntl.flock(lock, fcntl.LOCK_EX)
        fcntl.flock(lock, fcntl.LOCK_UN)
        time.sleep(2)
        if is_control:
            fcntl.flock(lock, fcntl.LOCK_EX)
            time.sleep(1)
        cluster.inject_fault("partition", "europe")
        if not is_control:
            fcntl.flock(lock, fcntl.LOCK_EX)
        time.sleep(13)
        cluster.inject_fault("heal", "all")

        def save_upload():
            return cluster.run_command("cp", "/etc/passwd", cluster.europe / "upload", check=False, timeout=20)

        poll_until(lambda: save_upload().returncode == 0, timeout=20, interval=0.5)
        result = save_upload()
        try:
            fcntl.flock(lock, fcntl.LOCK_UN)
            unlock_result = "success"
        except OSError as error:
            unlock_result = error.strerror
        print(f"save: {result.stderr.strip() or 'success'}; unlock: {unlock_result}; save after the unlock: status {save_upload().returncode}")
        if result.returncode != 0 or unlock_result != "success":
            raise PromiseBroken("a reclaimed lock and a writable mount", f"{result.stderr.strip()!r} 20 s after the heal, and {unlock_result!r} from the unlock")


run_script(check)
