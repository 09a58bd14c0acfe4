"""Trigger: no fault. A file has an extended attribute of 6,000 bytes. `kivo backup restore --to-local` and `kivo sync` copy it to ext4 ($TMPDIR), which allows 4 KiB.
Promise (docs/guide/copying.md, Attributes and permissions): "If a local file system refuses a file's extended attributes, the file is copied without them, and its path fails."
Expected: each copy has the file's content. In the control, the attribute has 100 bytes.
"""

import os

from devcluster import DevCluster, PromiseBroken, run_script


def check(is_control: bool) -> None:
    with DevCluster("--shards", "2") as cluster:
        uploads, repository = cluster.east / "uploads", ["--repository", cluster.scratch / "repository"]
        uploads.mkdir()
        (uploads / "image").write_text("content")
        os.setxattr(uploads / "image", "user.comment", b"x" * (100 if is_control else 6000))
        cluster.run_kivo("backup", "create", "--no-encryption", *repository)
        cluster.run_kivo("backup", "restore", *repository, "latest", "/uploads", "--to-local", cluster.scratch / "restore", check=False)
        cluster.run_kivo("sync", uploads, cluster.scratch / "sync", check=False)
        if missing := [name for name in ("restore", "sync") if not (cluster.scratch / name / "image").exists()]:
            raise PromiseBroken("the file without its attribute", f"no file after {missing}")


run_script(check)
