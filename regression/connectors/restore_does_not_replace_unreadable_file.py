"""Trigger: the volume has lost the chunks of two files, which an intact backup holds. The operator restores them, as the runbook says for KivoChunkMissing.
A restore brings a file back and replaces one that differs, and is the documented repair of a file with missing chunks.
Expected: `kivo backup restore latest /uploads` exits with 0, and both files have their saved content.
With --control the damaged files are unlinked before the restore.
"""

import os
import shutil

from devcluster import DevCluster, PromiseBroken, run_script


def check(is_control: bool) -> None:
    with DevCluster("--shards", "4") as cluster:
        repository = ("--repository", cluster.scratch / "repository")
        contents = {"small": os.urandom(100 << 10), "large": os.urandom(6 << 20)}
        (cluster.east / "uploads").mkdir()
        for name, content in contents.items():
            (cluster.east / "uploads" / name).write_bytes(content)
        cluster.run_kivo("backup", "create", "--no-encryption", *repository)
        cluster.inject_fault("stop", "west-0")
        cluster.inject_fault("stop", "all")
        for path in cluster.directory.glob("nodes/*/data/chunks"):
            shutil.rmtree(path)
        cluster.inject_fault("start", "all")
        cluster.run_kivo("status", "--wait-healthy", "10s", check=False)
        cluster.run_kivo("dev", "fault", "start", "west-0", "--dir", cluster.directory, check=False)
        if "no reachable region has chunk" not in (report := cluster.run_kivo("fsck", check=False).stdout):
            raise RuntimeError(f"kivo fsck lists no missing chunk: {report}")
        cluster.run_kivo("backup", "verify", *repository)
        if is_control:
            for name in contents:
                (cluster.west / "uploads" / name).unlink()
        result = cluster.run_kivo("backup", "restore", "--quiet", *repository, "latest", "/uploads", check=False, timeout=60)
        damaged_names = []
        for name, content in contents.items():
            try:
                if (cluster.west / "uploads" / name).read_bytes() != content:
                    damaged_names.append(name)
            except OSError:
                damaged_names.append(name)
        if damaged_names or result.returncode != 0:
            raise PromiseBroken("status 0 and intact files", f"status {result.returncode} and damaged files {damaged_names}: {result.stderr[:200]!r}")


run_script(check)
