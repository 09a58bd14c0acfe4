"""`kivo backup prune` frees nothing on a full file system if an earlier prune has compacted the packs.

Trigger: files are deleted in two rounds, each followed by a backup and a prune. The file system is full before the second prune.
Expected: that prune succeeds and frees space, "also on a full file system". The control leaves the first prune out.
"""

import contextlib
import os
import subprocess

from devcluster import DevCluster, PromiseBroken, run_script

FILE_COUNT, FILE_SIZE = 14, 1100 << 10


def check(is_control: bool) -> None:
    with DevCluster("--shards", "2") as cluster, contextlib.ExitStack() as cleanup:
        source, disk = cluster.scratch / "files", cluster.scratch / "disk"
        source.mkdir()
        disk.mkdir()
        cluster.run_command("mount", "-t", "tmpfs", "-o", "size=32m", "tmpfs", disk)
        cleanup.callback(subprocess.run, ["umount", disk])
        repository = ("--repository", disk / "repository")
        for index in range(FILE_COUNT):
            (source / f"{index:03}").write_bytes(os.urandom(FILE_SIZE))
        cluster.run_kivo("cp", "-r", source, cluster.east)
        cluster.run_kivo("backup", "create", "--no-encryption", *repository)
        for kept_count in (6, 2):
            cluster.run_kivo("rm", *(path for path in (cluster.east / "files").iterdir() if int(path.name) >= kept_count))
            cluster.run_kivo("backup", "create", *repository)
            if kept_count == 6 and not is_control:
                cluster.run_kivo("backup", "prune", "--keep", "1", *repository)
        cluster.run_command("dd", "if=/dev/zero", f"of={disk}/filler", "bs=4k", check=False)
        results = [cluster.run_kivo("backup", "prune", "--keep", "1", *repository, check=False) for _ in range(2)]
        free_size = os.statvfs(disk).f_bavail * os.statvfs(disk).f_frsize
        cluster.run_kivo("backup", "verify", *repository)
        if results[-1].returncode != 0 or free_size < 4 << 20:
            raise PromiseBroken("a prune that frees at least 4 MiB", f"{free_size} free bytes after two, and: {results[-1].stderr.strip()[-200:]}")


run_script(check)
