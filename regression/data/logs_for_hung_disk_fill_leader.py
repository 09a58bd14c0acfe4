"""While one region's disk hangs, the log that the leader keeps for it fills the leader's disk, and an empty volume returns ENOSPC.

Trigger: east and west have 2 GiB file systems (tmpfs). Europe's file system (ext4 on a loop device) is frozen, so its node stays
connected and stores nothing. 1.8 GB of metadata is written and overwritten, and then all files are deleted. The control freezes nothing.
This is consensus/logs_for_down_region_fill_disk with a hung disk in place of the killed node.
Promise: the volume keeps serving while one node has failed; only a full volume returns ENOSPC.
Expected: a save succeeds within 60 s of the deletion, since a snapshot can replace the log.
Actual: every create and write in every region fails with ENOSPC for as long as the disk hangs.
"""

import contextlib
import errno
import os
import shutil
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from devcluster import DevCluster, PromiseBroken, run_script

FILE_COUNT = 64
OVERWRITE_COUNT = 480
VALUE_SIZE = 60_000
RECOVERY_TIMEOUT = 60


def move_to_tmpfs(cluster: DevCluster, directory: Path, cleanup: contextlib.ExitStack) -> None:
    original = directory.rename(directory.with_name("original"))
    directory.mkdir()
    cluster.run_command("mount", "-t", "tmpfs", "-o", "size=2g", "tmpfs", directory)
    cleanup.callback(subprocess.run, ["umount", "--lazy", directory])
    shutil.copytree(original, directory, dirs_exist_ok=True)


def move_to_loop_device(cluster: DevCluster, directory: Path, cleanup: contextlib.ExitStack) -> None:
    original, image = directory.rename(directory.with_name("original")), directory.with_name("disk.img")
    directory.mkdir()
    cluster.run_command("truncate", "--size", "2200M", image)
    cluster.run_command("mkfs.ext4", "-q", "-m", "0", image)
    cluster.run_command("mount", "-o", "loop,discard", image, directory)
    cleanup.callback(subprocess.run, ["umount", "--lazy", directory])
    shutil.copytree(original, directory, dirs_exist_ok=True)


def overwrite_attribute(path: Path) -> None:
    """An extended attribute only fills the log faster than files of up to 4 KiB do."""
    for _ in range(OVERWRITE_COUNT):
        try:
            os.setxattr(path, "user.value", os.urandom(VALUE_SIZE))
        except OSError as error:
            if error.errno != errno.ENOSPC:
                raise
            return


def wait_for_save(path: Path) -> bool:
    deadline = time.monotonic() + RECOVERY_TIMEOUT
    while time.monotonic() < deadline:
        try:
            path.write_bytes(bytes(16 << 10))
            return True
        except OSError as error:
            if error.errno != errno.ENOSPC:
                raise
            time.sleep(2)
    return False


def check(is_control: bool) -> None:
    with DevCluster("--shards", "16") as cluster, contextlib.ExitStack() as cleanup:
        data_directories = [cluster.directory / "nodes" / f"{region}-node-0" / "data" for region in ("east", "west")]
        cluster.inject_fault("stop", "all")
        for directory in data_directories:
            move_to_tmpfs(cluster, directory, cleanup)
        hung_directory = cluster.directory / "nodes/europe-node-0/data"
        move_to_loop_device(cluster, hung_directory, cleanup)
        cluster.inject_fault("start", "all")
        cleanup.callback(cluster.inject_fault, "kill", "all")
        cluster.run_kivo("status", "--wait-healthy", "60s")

        paths = [cluster.east / f"{index:03}" / "file" for index in range(FILE_COUNT)]
        for path in paths:
            path.parent.mkdir()
            path.touch()
        if not is_control:
            cleanup.callback(subprocess.run, ["fsfreeze", "--unfreeze", hung_directory])
            cluster.run_command("fsfreeze", "--freeze", hung_directory)
        time.sleep(5)
        list(ThreadPoolExecutor(FILE_COUNT).map(overwrite_attribute, paths))
        for path in paths:
            path.unlink()

        if not wait_for_save(cluster.east / "probe"):
            log_size = sum(path.stat().st_size for path in (data_directories[0] / "metadata/log").iterdir())
            actual = f"ENOSPC for {RECOVERY_TIMEOUT} s on a volume without files; metadata/log has {log_size >> 20} MiB"
            print(cluster.run_kivo("status", check=False).stdout)
            raise PromiseBroken(f"a successful save within {RECOVERY_TIMEOUT} s of the deletion", actual)


run_script(check)
