"""Trigger: a file had names inside and outside a tenant, both are removed, and / is restored from a backup.
Expected: both names have the content again. The control creates no tenant.
"""

from devcluster import DevCluster, PromiseBroken, run_script


def check(is_control: bool) -> None:
    with DevCluster("--shards", "4") as cluster:
        inside, outside = cluster.east / "sites/blog/file", cluster.east / "outside"
        inside.parent.mkdir(parents=True)
        inside.write_text("content")
        outside.hardlink_to(inside)
        if not is_control:
            cluster.run_kivo("tenant", "create", "blog", "/sites/blog")
        flags = ("--repository", cluster.scratch / "repository")
        cluster.run_kivo("backup", "create", "--no-encryption", *flags)
        inside.unlink()
        outside.unlink()
        for _ in range(2):
            process = cluster.run_kivo("backup", "restore", "latest", "/", *flags, check=False)
        if process.returncode or not all(path.exists() and path.read_text() == "content" for path in (inside, outside)):
            raise PromiseBroken("the content under both names after two restores", process.stderr)


run_script(check)
