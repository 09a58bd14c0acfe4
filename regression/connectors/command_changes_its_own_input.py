"""Trigger: a source, repository, key or archive overlaps the destination, in ways that no list of the input's ancestors shows,
or for commands that have no such list: through a tenant's mount, a bind mount or a symbolic link.
Expected: each command fails, and its input is intact (docs/guide/copying.md, Commands).
With --control the inputs are outside the destinations, and each command succeeds.
"""

import fcntl
import tarfile
from pathlib import Path

from devcluster import DevCluster, PromiseBroken, run_script
from tenant_mounts import mount_with_certificate


def read_tree(root: Path) -> dict[Path, bytes]:
    """Omits the catalogs of a repository, which record each restore."""
    return {path: path.read_bytes() for path in [root, *root.rglob("*")] if path.is_file() and not path.name.startswith("catalog")}


def check(is_control: bool) -> None:
    with DevCluster("--shards", "4") as cluster:

        def check_command(input_path: Path, destination: Path, *arguments: object) -> None:
            if is_control:
                destination = cluster.east / "other"
                cluster.run_command("rm", "-rf", destination)
            expected = read_tree(input_path)
            result = cluster.run_kivo(*arguments, destination, check=False)
            actual = read_tree(input_path)
            if (result.returncode == 0) != is_control or not expected or not expected.items() <= actual.items():
                raise PromiseBroken(f"a refusal of {arguments}, and {len(expected)} files", f"status {result.returncode}, {len(actual)} files: {result.stderr!r}")

        sites = cluster.east / "sites"
        release = sites / "blog/release"
        release.mkdir(parents=True)
        (release / "key").write_text("not the key")
        (sites / "extra").write_text("extra")
        cluster.run_kivo("tenant", "create", "blog", "/sites/blog")
        with mount_with_certificate(cluster, "blog-web", "--tenant", "blog") as tenant_mount, open(cluster.east / "lock", "w") as lock:
            check_command(sites, tenant_mount / "release", "sync", "--delete", f"{sites}/")
            # With a lock on its mount, the destination is accessed by system calls.
            fcntl.flock(lock, fcntl.LOCK_EX)
            check_command(sites, sites, "sync", "--delete", tenant_mount / "release")

        archive = release / "release.tar"
        with tarfile.open(archive, "w") as writer:
            writer.add(release / "key", "index")
        check_command(archive, release, "extract", "--replace", archive)

        disk, keys, bind_mount = cluster.scratch / "disk", cluster.scratch / "keys", cluster.scratch / "bind-mount"
        for directory in (disk, keys, bind_mount):
            directory.mkdir()
        repository, key, key_link = disk / "repository", keys / "key", cluster.scratch / "key-link"
        cluster.run_kivo("backup", "new-key", key)
        key_link.symlink_to(key)
        cluster.run_kivo("backup", "create", "--repository", repository, "--key", key)
        restore = ("backup", "restore", "latest", "/sites/blog/release", "--key", key_link, "--repository")
        check_command(key, keys, *restore, repository, "--to-local")
        check_command(key, keys, *restore, repository, "--delete", "--to-local")
        check_command(repository, repository, *restore, repository, "--delete", "--to-local")
        check_command(repository, next(path for path in repository.iterdir() if path.is_dir()), *restore, repository, "--delete", "--to-local")
        (disk / "extra").write_text("extra")
        cluster.run_command("mount", "--bind", repository, bind_mount)
        try:
            check_command(disk, disk, *restore, bind_mount, "--delete", "--to-local")
        finally:
            cluster.run_command("umount", bind_mount)


run_script(check)
