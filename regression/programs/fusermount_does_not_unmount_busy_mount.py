"""The command of docs/guide/mounting.md for a busy mount fails with EBUSY.

Trigger: a process has a file of the mount open. The control closes it first. It needs fuse3.
Expected: the command that the guide names succeeds.
"""

import re
from pathlib import Path

from devcluster import DevCluster, PromiseBroken, run_script


def check(is_control: bool) -> None:
    advice = re.search(r"To unmount a busy[^\n]*`(fusermount3[^`]*)`", Path("docs/guide/mounting.md").read_text())
    if not advice:
        raise RuntimeError("docs/guide/mounting.md names no fusermount3 command for a busy mount")
    with DevCluster("--shards", "4", "--mounts-per-region", "0") as cluster:
        mount_point = cluster.scratch / "mount"
        mount_point.mkdir()
        configuration = cluster.directory / "clients/east/client.yaml"
        cluster.run_kivo("mount", "--config", configuration, "--detach", "--log-file", cluster.scratch / "mount.log", mount_point)
        try:
            with open(mount_point / "file", "w") as file:
                if is_control:
                    file.close()
                result = cluster.run_command(*advice[1].split(), mount_point, check=False)
        finally:
            cluster.run_command("umount", "--lazy", mount_point, check=False)
        if result.returncode != 0:
            raise PromiseBroken(f"`{advice[1]}` to unmount the busy mount", result.stderr.rsplit(": ", 1)[-1].strip())


run_script(check)
