"""Trigger: the file system of a directory repository has no free block, and 40 MiB of the repository belong only to the older of two backups.
Promise: `kivo backup prune --keep 1` deletes the older backup, and frees its space.
Expected: the prune exits with 0, and the file system has free space again.
With --control the file system has 1 MiB free.
"""

import os
import shutil

from devcluster import DevCluster, PromiseBroken, run_script


def check(is_control: bool) -> None:
    with DevCluster("--shards", "4") as cluster:
        disk = cluster.scratch / "disk"
        disk.mkdir()
        cluster.run_command("mount", "-t", "tmpfs", "-o", "size=64m", "tmpfs", disk)
        try:
            repository = ("--repository", disk / "repository")
            (cluster.east / "file").write_bytes(os.urandom(40 << 20))
            cluster.run_kivo("backup", "create", "--no-encryption", *repository)
            (cluster.east / "file").unlink()
            cluster.run_kivo("backup", "create", *repository)
            free_size = 1 << 20 if is_control else 0
            with open(disk / "other-data", "wb") as file:
                os.posix_fallocate(file.fileno(), 0, shutil.disk_usage(disk).free - free_size)
            for _ in range(3):
                result = cluster.run_kivo("backup", "prune", "--keep", "1", *repository, check=False)
            freed_size = (shutil.disk_usage(disk).free - free_size) >> 20
            if result.returncode != 0 or freed_size < 39:
                raise PromiseBroken("status 0, and 40 MiB freed", f"status {result.returncode} and {freed_size} MiB: {result.stderr.strip()[-60:]}")
        finally:
            cluster.run_command("umount", "-l", disk, check=False)


run_script(check)
