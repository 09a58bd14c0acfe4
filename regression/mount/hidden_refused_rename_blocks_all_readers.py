"""One refused rename makes a log's saved records unreadable for every process of a mount.

Trigger: a daemon is killed with one unsaved append to a log. `mv log log.1`, as in a log rotation, then fails with EIO,
which is documented. All callers are outside the daemon's PID namespace.
Expected: another process reads the saved records (B5, D3; docs/semantics.md: "Other reads ... work. To keep what was
saved under another name, copy it"). With --control the daemon sees its callers.
"""

import contextlib
import os
import signal
import time

from devcluster import DevCluster, PromiseBroken, run_script
from extra_mount import ExtraMount


def check(is_control: bool) -> None:
    with DevCluster() as cluster, ExtraMount(cluster, is_hidden=not is_control) as mount:
        log_path = mount.path / "log"
        log_path.write_text("saved\n")
        descriptor = os.open(log_path, os.O_WRONLY | os.O_APPEND)
        os.write(descriptor, b"unsaved\n")
        signal.pidfd_send_signal(mount.daemon_pidfd, signal.SIGKILL)
        time.sleep(3)
        with contextlib.suppress(OSError):
            os.close(descriptor)
        cluster.run_command("cat", log_path)
        if cluster.run_command("mv", log_path, mount.path / "log.1", check=False).returncode == 0:
            raise RuntimeError("mv succeeded, so the append was not lost")
        result = cluster.run_command("cat", log_path, check=False)
        if not result.stdout.startswith("saved\n"):
            raise PromiseBroken("the saved record from cat, which renamed nothing", result.stderr.strip())


run_script(check)
