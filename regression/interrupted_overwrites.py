"""The steps of scripts in which a session ends between the truncation of a full tenant's files and their writes."""

import errno
import os
import sys
import time

from devcluster import DevCluster, PromiseBroken
from polling import wait_until
from tenant_mounts import get_errno

FILE_SIZE = 8 << 20
OPEN_FLAGS = {"small_writes": 0, "large_writes": 0, "preallocated": 0, "appended": os.O_APPEND, "reopened": 0}


def fill_file(name: str, descriptor: int) -> None:
    if name == "preallocated":
        os.posix_fallocate(descriptor, 0, FILE_SIZE)
    block = b"n" * (128 << 10 if name == "small_writes" else 2 << 20)
    with open(f"/dev/fd/{descriptor}" if name == "reopened" else os.dup(descriptor), "wb", buffering=0) as file:
        for _ in range(FILE_SIZE // len(block)):
            file.write(block)


def empty_files(cluster: DevCluster, names: list[str]) -> dict[str, int]:
    """Returns descriptors that have emptied files of FILE_SIZE bytes in a tenant that is still full. names are keys of OPEN_FLAGS."""
    directory = cluster.east / "blog"
    directory.mkdir()
    for name in [*names, "archive"]:
        (directory / name).write_bytes(b"o" * 4096)
        os.truncate(directory / name, FILE_SIZE)  # A hole counts toward the quota, and its removal frees no space of the volume.
    cluster.run_kivo("quota", "set", "/blog", "--size", str(FILE_SIZE))
    descriptors = {name: os.open(directory / name, os.O_WRONLY | os.O_TRUNC | OPEN_FLAGS[name]) for name in names}
    for descriptor in descriptors.values():
        os.close(os.dup(descriptor))  # A shell closes its first descriptor.
    return descriptors


def require_refills(cluster: DevCluster, descriptors: dict[str, int], is_control: bool) -> None:
    """Restarts east's daemon, or cuts it off if the script has --partition, and then fills each file. The control has no fault."""
    time.sleep(2)
    if not is_control and "--partition" in sys.argv:
        cluster.inject_fault("partition", "east-0")
        time.sleep(16)
        cluster.inject_fault("heal", "all")
    elif not is_control:
        cluster.restart_daemon("east-0")
    wait_until(lambda: get_errno(lambda: os.listdir(cluster.east / "blog")) == 0, "the mount has a session")
    time.sleep(15)  # The previous session ends.
    failures = []
    for name, descriptor in descriptors.items():
        number = get_errno(lambda: fill_file(name, descriptor))
        number = get_errno(lambda: os.close(descriptor)) or number
        if (size := (cluster.west / "blog" / name).stat().st_size) != FILE_SIZE or number:
            failures.append(f"{name}: {errno.errorcode.get(number)} and {size} bytes")
    if failures:
        raise PromiseBroken(f"overwrites of {FILE_SIZE} bytes", "; ".join(failures))
