"""After a log rotation and one lost append, no hidden caller can read the log's saved records. Nothing fails to be renamed.

Trigger: the daemon has its own PID namespace. One process creates an empty log with O_EXCL and exits, as logrotate's `create` does.
Another opens it with O_APPEND alone, saves one record, and loses a second when the daemon is killed. Three `cat` processes read it.
Expected: each reads the saved record ("Other reads work"). The control creates the log without O_EXCL.
"""

import contextlib
import os
import signal
import time

from devcluster import DevCluster, PromiseBroken, run_script
from extra_mount import ExtraMount


def check(is_control: bool) -> None:
    with DevCluster("--shards", "4") as cluster, ExtraMount(cluster, is_hidden=True) as mount:
        path = mount.path / "log"
        cluster.run_command("dd", "if=/dev/null", f"of={path}", "conv=notrunc" if is_control else "conv=excl")
        descriptor = os.open(path, os.O_WRONLY | os.O_APPEND)
        os.write(descriptor, b"saved\n")
        os.fsync(descriptor)
        os.write(descriptor, b"lost\n")
        signal.pidfd_send_signal(mount.daemon_pidfd, signal.SIGKILL)
        time.sleep(3)
        with contextlib.suppress(OSError):
            os.close(descriptor)
        results = [cluster.run_command("cat", path, check=False) for _ in range(3)]
        if errors := [result.stderr.split(": ")[-1] for result in results if not result.stdout.startswith("saved\n")]:
            raise PromiseBroken("three reads of the saved record", str(errors))


run_script(check)
