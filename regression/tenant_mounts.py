"""Mounts with restricted certificates, and writes up to a quota."""

import errno
import os
import shutil
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path

from devcluster import DevCluster, PromiseBroken

LIMIT = 16 << 20
BLOCK = bytes(range(256)) * 512


def require_equal(description: str, expected: object, actual: object) -> None:
    if actual != expected:
        raise PromiseBroken(f"{description} is {expected!r}", repr(actual))


def get_errno(call: Callable[[], object]) -> int:
    try:
        call()
    except OSError as error:
        return error.errno or -1
    return 0


@contextmanager
def mount_with_certificate(cluster: DevCluster, name: str, *flags: str) -> Iterator[Path]:
    """Mounts with a copy of a new client directory, as a host would."""
    issued = Path(cluster.run_kivo("cert", "issue", name, "--region", "west", *flags).stdout.strip())
    host_directory, mount = cluster.scratch / f"{name}-host", cluster.scratch / name
    shutil.copytree(issued.parent, host_directory)
    mount.mkdir()
    log_path = host_directory / "mount.log"
    cluster.run_kivo("mount", "--config", host_directory / issued.name, "--detach", "--log-file", log_path, mount)
    try:
        yield mount
    finally:
        cluster.run_command("umount", "--lazy", mount, check=False)


def fill_tenant(path: Path, block: bytes = BLOCK, access: int = os.O_WRONLY) -> int:
    descriptor, size = os.open(path, access | os.O_CREAT | os.O_APPEND), 0
    try:
        while size < 4 * LIMIT:
            size += os.write(descriptor, block)
    except OSError as error:
        require_equal("the error of write", errno.EDQUOT, error.errno)
    require_equal("the error of close", 0, get_errno(lambda: os.close(descriptor)))
    return size
