"""Trigger: europe opens new files just as it is cut off, writes to each, and ignores the errors of close. Its sessions end.
Meanwhile east treats each directory differently; see change_directories. Two of the files are on a mount with --subdir and on a tenant's mount.
Expected: every write fails, since its create is not durable (promise 7). After the heal, and after a restart of the daemon, all mounts
read the same tree, which has only east's files. `kivo sync --delete` copies that tree. Each upload can then be repeated by an append and a rename,
after one refused append where the name and its directory are still those of the lost create.
The control has no partition, so each write succeeds and each file exists.
"""

import contextlib
import errno
import re
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from devcluster import DevCluster, PromiseBroken, run_script
from lost_uploads import (
    FIRST_PART, open_during_partition, prepare_directory, repeat_missed_trigger, require_tree, start_first_write, wait_for_session,
)
from tenant_mounts import get_errno

DIRECTORIES = ("untouched", "other_removal", "taken", "removed0", "removed1/a/b", "replaced", "quota", "subdirectory/batch", "tenant/spool")
EAST_FILES = {"taken/part1": b"east", "replaced/part2": b"east", "quota/part2": b"east"}


def issue_tenant_configuration(cluster: DevCluster) -> Path:
    """Returns the path of a tenant's client.yaml that uses the proxy of europe."""
    cluster.run_kivo("tenant", "create", "blog", "/site/tenant")
    cluster.run_kivo("cert", "issue", "blog-web", "--tenant", "blog", "--region", "europe")
    (path,) = cluster.directory.glob("**/blog-web/client.yaml")
    proxy = re.search("^proxy:.*", (cluster.directory / "clients/europe/client.yaml").read_text(), re.MULTILINE)[0]
    path.write_text(re.sub("^proxy:.*\n", "", path.read_text(), flags=re.MULTILINE) + proxy + "\n")
    return path


@contextlib.contextmanager
def mount_volume(cluster: DevCluster, name: str, *flags: str | Path) -> Iterator[Path]:
    (mount := cluster.scratch / name).mkdir()
    cluster.run_kivo("mount", *flags, "--detach", "--log-file", cluster.scratch / f"{name}.log", mount)
    try:
        yield mount
    finally:
        cluster.run_command("umount", "--lazy", mount, check=False)


def change_directories(cluster: DevCluster) -> None:
    site = cluster.east / "site"
    (site / "other_removal/other").touch()
    (site / "other_removal/other").unlink()
    emptied = [site / name for name in ("removed0", "removed1", "replaced", "subdirectory/batch")]
    cluster.run_command("find", *emptied, "-type", "d", "-empty", "-delete")
    (site / "replaced").mkdir(exist_ok=True)
    for name, content in EAST_FILES.items():
        (site / name).write_bytes(content)
    cluster.run_kivo("quota", "set", "/site/quota", "--files", "1")


def repeat_upload(path: Path, is_refused_once: bool) -> None:
    try:
        path.parent.mkdir(parents=True, exist_ok=True)
        if is_refused_once and (number := get_errno(lambda: open(path, "ab").close())) != errno.EIO:
            raise PromiseBroken(f"EIO for the first append to {path}, which may continue the lost part", f"errno {number}")
        with open(path, "ab") as file:
            file.write(b"again")
        path.rename(path.with_name("published"))
    except OSError as error:
        raise PromiseBroken("a successful retry", str(error)) from error


def check(is_control: bool) -> None:
    with DevCluster("--shards", "4") as cluster, contextlib.ExitStack() as stack:
        site = cluster.europe / "site"
        # Europe owns its directories only after its failback.
        time.sleep(9)
        for name in ("quota", "subdirectory", "tenant"):
            (site / name).mkdir(parents=True)
        cluster.run_kivo("quota", "set", "/site/quota", "--files", "1000")
        flags = {
            "subdirectory": ("--config", cluster.directory / "clients/europe/client.yaml", "--subdir", "/site/subdirectory"),
            "tenant": ("--config", issue_tenant_configuration(cluster)),
        }
        mounts = {name: stack.enter_context(mount_volume(cluster, name, *flags[name])) for name in flags}
        paths = [(cluster.scratch if Path(name).parts[0] in mounts else site) / name / "part1" for name in DIRECTORIES]
        prepare_directory(*(path.parent for path in paths))

        writes = [start_first_write(descriptor) for descriptor in open_during_partition(cluster, paths, is_control)]
        for path, write in zip(paths, writes):
            if write.result(60) != is_control:
                raise PromiseBroken(f"a write of {path} that succeeds only if its create is durable", f"the result {write.result()}")
        if not is_control:
            # The cluster ends the sessions some seconds after the mounts have.
            time.sleep(10)
        change_directories(cluster)
        cluster.inject_fault("heal", "all")
        for mount in (cluster.europe, *mounts.values()):
            wait_for_session(cluster, mount)

        expected = {f"{name}/part1": FIRST_PART for name in DIRECTORIES if is_control} | EAST_FILES
        require_tree(expected, site, cluster.east / "site", cluster.west / "site")
        for name, mount in mounts.items():
            require_tree({path.removeprefix(f"{name}/"): content for path, content in expected.items() if path.startswith(name)}, mount)
        cluster.run_kivo("sync", "--delete", site, cluster.scratch / "copy")
        cluster.restart_daemon("europe-0")
        require_tree(expected, site, cluster.scratch / "copy")

        cluster.run_kivo("quota", "set", "/site/quota", "--files", "1000")
        # A mount remembers a lost create while its directory lasts, also across a restart of its daemon.
        refusals = [not is_control and name in ("untouched", "other_removal", "quota", "tenant/spool") for name in DIRECTORIES]
        list(ThreadPoolExecutor(len(paths)).map(repeat_upload, paths, refusals))
        for name in DIRECTORIES:
            expected[f"{name}/published"] = expected.pop(f"{name}/part1", b"") + b"again"
        require_tree(expected, cluster.west / "site")


run_script(repeat_missed_trigger(check))
