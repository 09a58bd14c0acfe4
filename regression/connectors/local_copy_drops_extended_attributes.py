"""Trigger: `kivo sync` copies a file with an extended attribute to a file system that has none.
Expected: the file is copied, and the command names the attribute and exits with 1 (docs/guide/copying.md, Attributes and permissions).
With --control the file has no extended attribute, and the command exits with 0.
"""

import os

from devcluster import DevCluster, PromiseBroken, run_script


def check(is_control: bool) -> None:
    with DevCluster("--shards", "4") as cluster:
        source, disk = cluster.east / "site", cluster.scratch / "disk"
        source.mkdir()
        disk.mkdir()
        (source / "file").write_text("content")
        if not is_control:
            os.setxattr(source / "file", "user.author", b"editor")
        cluster.run_command("mount", "-t", "ramfs", "ramfs", disk)
        try:
            for _ in range(2):
                result = cluster.run_kivo("sync", "kivo:/site", disk / "site", check=False)
                actual = (result.returncode, "user.author" in result.stderr, (disk / "site/file").read_text())
                if actual != (expected := (int(not is_control), not is_control, "content")):
                    raise PromiseBroken(f"the status, message and content {expected}", f"{actual}: {result.stderr!r}")
        finally:
            cluster.run_command("umount", disk)


run_script(check)
