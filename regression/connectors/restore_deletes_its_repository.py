"""Trigger: `kivo backup restore latest /site --to-local DIRECTORY --delete`, with the repository below DIRECTORY.
A backup stays while a restore reads it. `kivo sync --delete` refuses a source inside its destination (docs/guide/copying.md, Commands).
Expected: the command refuses the operands or leaves the repository alone, so `kivo backup verify` still succeeds.
With --control the destination is a directory beside the repository.
"""

import os

from devcluster import DevCluster, PromiseBroken, run_script


def check(is_control: bool) -> None:
    with DevCluster("--shards", "4") as cluster:
        backup_disk = cluster.scratch / "backup-disk"
        backup_disk.mkdir()
        repository = ("--repository", backup_disk / "kivo")
        (cluster.east / "site").mkdir()
        (cluster.east / "site/file").write_bytes(os.urandom(100 << 10))
        cluster.run_kivo("backup", "create", "--no-encryption", *repository)
        destination = backup_disk / "restored" if is_control else backup_disk
        cluster.run_kivo("backup", "restore", *repository, "latest", "/site", "--to-local", destination, "--delete", check=False)
        if (result := cluster.run_kivo("backup", "verify", *repository, check=False)).returncode != 0:
            raise PromiseBroken("an intact backup after the restore", result.stderr.strip())


run_script(check)
