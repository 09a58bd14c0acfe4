"""After a loss in a file that was created with O_EXCL, no hidden caller can read its saved content, although nothing was renamed.

Trigger: the daemon has its own PID namespace. A program creates a journal with O_EXCL, saves one record, and loses a second
when the daemon is killed. Three separate `cat` processes then read the file.
Expected: each reads the saved record ("Other reads work"). The control creates the file without O_EXCL.
"""

import contextlib
import os
import signal
import time

from devcluster import DevCluster, PromiseBroken, run_script
from extra_mount import ExtraMount


def check(is_control: bool) -> None:
    with DevCluster("--shards", "4") as cluster, ExtraMount(cluster, is_hidden=True) as mount:
        descriptor = os.open(mount.path / "journal", os.O_WRONLY | os.O_CREAT | (0 if is_control else os.O_EXCL), 0o644)
        os.write(descriptor, b"saved\n")
        os.fsync(descriptor)
        os.write(descriptor, b"unsaved\n")
        signal.pidfd_send_signal(mount.daemon_pidfd, signal.SIGKILL)
        time.sleep(3)
        with contextlib.suppress(OSError):
            os.close(descriptor)
        readers = [cluster.run_command("cat", mount.path / "journal", check=False) for _ in range(3)]
        if errors := [reader.stderr.split(":")[-1].strip() for reader in readers if not reader.stdout.startswith("saved\n")]:
            raise PromiseBroken("the saved record from 3 readers", str(errors))


run_script(check)
