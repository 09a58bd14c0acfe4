"""shutil.move between bind mounts replaces a saved file with an incomplete one that was created without O_EXCL.

Trigger: the daemon is killed while the file has an unsaved write, and the program ignores the error of close. Linux fails the rename with EXDEV and sends no request.
Expected: the destination has its saved content or the whole new one. The control creates the file with O_EXCL.
"""

import contextlib
import os
import shutil

from devcluster import DevCluster, PromiseBroken, run_script


def check(is_control: bool) -> None:
    with DevCluster("--shards", "4") as cluster:
        (cluster.west / "tmp").mkdir()
        (cluster.west / "cover").write_bytes(b"saved")
        (bind_mount := cluster.scratch / "tmp").mkdir()
        cluster.run_command("mount", "--bind", cluster.west / "tmp", bind_mount)
        try:
            descriptor = os.open(bind_mount / "upload", os.O_WRONLY | os.O_CREAT | (os.O_EXCL if is_control else 0), 0o644)
            os.write(descriptor, b"new")
            cluster.inject_fault("kill", "west-0")
            with contextlib.suppress(OSError):
                os.close(descriptor)
            with contextlib.suppress(OSError):
                shutil.move(bind_mount / "upload", cluster.west / "cover")
        finally:
            cluster.run_command("umount", "--lazy", bind_mount)
        if (content := (cluster.east / "cover").read_bytes()) not in (b"saved", b"new"):
            raise PromiseBroken("the saved or the new content", repr(content))


run_script(check)
