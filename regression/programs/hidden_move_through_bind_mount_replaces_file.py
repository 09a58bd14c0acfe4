"""A hidden caller's shutil.move between bind mounts must not replace a saved file with an incomplete one that it created with O_EXCL.

Trigger: the daemon has its own PID namespace, and is killed while the file has an unsaved write. The program ignores the error of close.
Expected: the destination has its saved content or the whole new one. The control kills no daemon.
"""

import contextlib
import os
import shutil
import signal
import time

from devcluster import DevCluster, PromiseBroken, run_script
from extra_mount import ExtraMount


def check(is_control: bool) -> None:
    with DevCluster("--shards", "4") as cluster, ExtraMount(cluster, is_hidden=True) as mount:
        (mount.path / "tmp").mkdir()
        (mount.path / "cover").write_bytes(b"saved")
        (bind_mount := cluster.scratch / "tmp").mkdir()
        cluster.run_command("mount", "--bind", mount.path / "tmp", bind_mount)
        try:
            descriptor = os.open(bind_mount / "upload", os.O_WRONLY | os.O_CREAT | os.O_EXCL, 0o644)
            os.write(descriptor, b"new")
            if not is_control:
                signal.pidfd_send_signal(mount.daemon_pidfd, signal.SIGKILL)
                time.sleep(3)
            with contextlib.suppress(OSError):
                os.close(descriptor)
            with contextlib.suppress(OSError):
                shutil.move(bind_mount / "upload", mount.path / "cover")
        finally:
            cluster.run_command("umount", "--lazy", bind_mount)
        if (content := (cluster.east / "cover").read_bytes()) not in (b"saved", b"new"):
            raise PromiseBroken("the saved or the new content", repr(content))


run_script(check)
