"""`kivo sync --delete` deletes its source if the destination's mount daemon dies as the command starts.

Trigger: the source is inside the destination, which is a symbolic link to another mount. That mount's daemon is killed
while it serves the command's first request. A short partition, in which a restarted daemon has no session, holds the request.
Expected: the command fails, and the source keeps its files. With --control the daemon answers after the partition.
"""

import os
import signal
import subprocess
import time

from devcluster import KIVO, DevCluster, PromiseBroken, run_script
from extra_mount import ExtraMount, list_children


def kill_daemon(mount: ExtraMount) -> None:
    (daemon_pid,) = list_children(mount.process.pid)
    os.kill(daemon_pid, signal.SIGKILL)


def check(is_control: bool) -> None:
    with DevCluster("--shards", "4") as cluster, ExtraMount(cluster) as mount:
        source, destination = cluster.west / "next", cluster.scratch / "site"
        (source / "assets" / "images").mkdir(parents=True)
        (source / "assets" / "images" / "logo").write_text("content")
        destination.symlink_to(mount.path)

        cluster.inject_fault("partition", "east")
        kill_daemon(mount)
        # This waits for the failover, which would otherwise delay the command at its source.
        (source / "index").write_text("content")
        sync = subprocess.Popen([KIVO, "sync", "--delete", f"{source}/", destination], stderr=subprocess.PIPE, text=True)
        time.sleep(3)
        if not is_control:
            kill_daemon(mount)
        cluster.inject_fault("heal", "all")
        _, errors = sync.communicate(timeout=90)
        print(f"status {sync.returncode}: {errors.strip()[-300:]}")
        copies = [str(path.relative_to(cluster.europe)) for path in cluster.europe.rglob("logo")]
        if sync.returncode == 0 or copies != ["next/assets/images/logo"]:
            raise PromiseBroken("a failure and an intact source", f"exit status {sync.returncode} and the source's file at {copies}")


run_script(check)
