"""`kivo cp` keeps changing the volume after its mount has lost the lock that guards it.

Trigger: east-0 holds flock and runs `kivo cp -r` into its mount. The command is stopped, the mount's daemon is killed,
and west takes the lock and saves the last file. Then the command continues. The control runs `cp -r` instead.
Expected: west's save stays. Actual: the command's own session replaces it.
"""

import contextlib
import fcntl
import os
import signal
import subprocess
import time

from devcluster import KIVO, DevCluster, PromiseBroken, run_script
from polling import wait_until

DEPTH = 30


def check(is_control: bool) -> None:
    with DevCluster("--shards", "4") as cluster:
        last_path = "/".join(["level"] * DEPTH) + "/manifest"
        source = cluster.scratch / "release"
        (source / last_path).parent.mkdir(parents=True)
        (source / last_path).write_text("stale holder")
        (cluster.east / "deploy.lock").touch()
        stale_lock = os.open(cluster.east / "deploy.lock", os.O_RDWR)
        fcntl.flock(stale_lock, fcntl.LOCK_EX)
        arguments = ["cp", "-r"] if is_control else [KIVO, "cp", "-r", "--parallelism", "1"]
        with subprocess.Popen([*arguments, source, cluster.east]) as command:
            try:
                first_path = cluster.west / "release/level"
                wait_until(lambda: first_path.exists() or command.poll() is not None, "the copy has begun", interval=0.01)
                command.send_signal(signal.SIGSTOP)
                destination = cluster.west / "release" / last_path
                if command.poll() is not None or destination.exists():
                    raise RuntimeError("the copy ended before it was stopped")
                time.sleep(0.5)
                cluster.inject_fault("kill", "east-0")
                with open(cluster.west / "deploy.lock") as current_lock:
                    fcntl.flock(current_lock, fcntl.LOCK_EX)
                    destination.parent.mkdir(parents=True, exist_ok=True)
                    destination.write_text("current holder")
                    command.send_signal(signal.SIGCONT)
                    status = command.wait(60)
                    if (content := destination.read_text()) != "current holder" or status == 0:
                        raise PromiseBroken("'current holder' and a failed copy", f"{content!r} and exit status {status}")
            finally:
                command.kill()
                with contextlib.suppress(OSError):
                    os.close(stale_lock)


run_script(check)
