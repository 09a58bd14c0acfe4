"""open with O_CREAT must not fail with ESTALE because another mount renames files.

Trigger: the daemon has its own PID namespace, and has served a/old and b/old. West renames each to new. While a process opens
current/new, west switches the symbolic link current from a to b. A pause of the supervisor orders these two steps.
Expected: a descriptor. Actual: ESTALE, because each of the kernel's two lookups may have been for the target of a rename.
--control does not switch the link.
"""

import contextlib
import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor

from devcluster import DevCluster, PromiseBroken, run_script
from extra_mount import ExtraMount


def check(is_control: bool) -> None:
    with DevCluster("--shards", "4") as cluster, ExtraMount(cluster, is_hidden=True) as mount, contextlib.ExitStack() as cleanup:
        for link, name in (("current", "a"), ("next", "b")):
            (cluster.west / link).symlink_to(name)
            (cluster.west / name).mkdir()
            (cluster.west / name / "old").touch()
            cleanup.callback(os.close, os.open(mount.path / name / "old", os.O_PATH))
            os.rename(cluster.west / name / "old", cluster.west / name / "new")
        signal.pidfd_send_signal(mount.supervisor_pidfd, signal.SIGSTOP)
        opening = ThreadPoolExecutor().submit(os.open, mount.path / "current/new", os.O_CREAT | os.O_WRONLY)
        time.sleep(2)
        if not is_control:
            os.rename(cluster.west / "next", cluster.west / "current")
        signal.pidfd_send_signal(mount.supervisor_pidfd, signal.SIGCONT)
        try:
            os.close(opening.result())
        except OSError as error:
            raise PromiseBroken("a descriptor", str(error)) from None


run_script(check)
