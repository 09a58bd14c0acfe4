"""Trigger: two thirds of the files are deleted, small backups then fill the repository's file system, and `kivo backup prune --keep 1` runs three times.
Expected: it frees the space of the deleted backups (docs/operations/backups.md, Pruning).
With --control the file system is enlarged before the prune.
"""

import os
import shutil

from devcluster import DevCluster, PromiseBroken, run_script

FILE_COUNT, FILE_SIZE = 192, 1 << 20


def check(is_control: bool) -> None:
    with DevCluster("--shards", "2") as cluster:
        disk, seed = cluster.scratch / "disk", cluster.scratch / "uploads"
        disk.mkdir()
        seed.mkdir()
        repository = ("--repository", disk / "kivo")
        for index in range(FILE_COUNT):
            (seed / f"file-{index}").write_bytes(os.urandom(FILE_SIZE))
        cluster.run_kivo("cp", "-r", seed, cluster.east)
        cluster.run_command("mount", "-t", "tmpfs", "-o", "size=196m", "tmpfs", disk)
        try:
            cluster.run_kivo("backup", "create", "--no-encryption", *repository)
            paths = sorted((cluster.east / "uploads").iterdir())
            cluster.run_kivo("rm", *paths[::3], *paths[1::3])
            cluster.run_kivo("backup", "create", *repository)
            for index in range(20):
                (cluster.east / f"new-{index}").write_bytes(os.urandom(1 << 20))
                if cluster.run_kivo("backup", "create", *repository, check=False).returncode != 0:
                    break
            if is_control:
                cluster.run_command("mount", "-o", "remount,size=400m", disk)
            for _ in range(3):
                result = cluster.run_kivo("backup", "prune", "--keep", "1", "-q", *repository, check=False)
            if result.returncode != 0:
                raise PromiseBroken("a prune", f"{shutil.disk_usage(disk).free >> 10} KiB free after 3 runs: {result.stderr.strip()}")
        finally:
            cluster.run_command("umount", disk)


run_script(check)
