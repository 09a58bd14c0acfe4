"""Trigger: in a full tenant, descriptors have emptied saved files, and the daemon restarts (--partition: the session ends) before they write.
One then calls posix_fallocate for the previous size, one appends 2 MiB per write, and one is opened again through /dev/fd, as by `dump -o /dev/stdout > file`.
Promise (docs/operations/tenants.md, Quotas): after a new session, "its writer can still fill it".
Expected: each file has its previous size. The control has no fault.
"""

import errno
import os
import sys
import time

from devcluster import DevCluster, PromiseBroken, run_script
from polling import wait_until
from tenant_mounts import get_errno

FILE_SIZE = 8 << 20


def fill_file(name: str, descriptor: int) -> None:
    if name == "preallocated":
        os.posix_fallocate(descriptor, 0, FILE_SIZE)
    with open(f"/dev/fd/{descriptor}" if name == "reopened" else os.dup(descriptor), "wb", buffering=0) as file:
        for _ in range(4):
            file.write(b"n" * (FILE_SIZE // 4))


def check(is_control: bool) -> None:
    with DevCluster("--shards", "2") as cluster:
        directory = cluster.east / "blog"
        directory.mkdir()
        flags = {"plain": 0, "preallocated": 0, "appended": os.O_APPEND, "reopened": 0}
        for name in [*flags, "archive"]:
            (directory / name).write_bytes(b"o" * FILE_SIZE)
        cluster.run_kivo("quota", "set", "/blog", "--size", "8MiB")
        descriptors = {name: os.open(directory / name, os.O_WRONLY | os.O_TRUNC | flag) for name, flag in flags.items()}
        for descriptor in descriptors.values():
            os.close(os.dup(descriptor))  # A shell closes its first descriptor.
        time.sleep(2)
        if not is_control and "--partition" in sys.argv:
            cluster.inject_fault("partition", "east-0")
            time.sleep(16)
            cluster.inject_fault("heal", "all")
        elif not is_control:
            cluster.restart_daemon("east-0")
        wait_until(lambda: get_errno(lambda: os.listdir(directory)) == 0, "the mount has a session")
        time.sleep(15)  # The previous session ends.
        failures = []
        for name, descriptor in descriptors.items():
            number = get_errno(lambda: fill_file(name, descriptor))
            number = get_errno(lambda: os.close(descriptor)) or number
            if (size := (cluster.west / "blog" / name).stat().st_size) != FILE_SIZE:
                failures.append(f"{name}: {errno.errorcode.get(number)} and {size} bytes")
        if failures:
            raise PromiseBroken(f"overwrites of {FILE_SIZE} bytes", "; ".join(failures))


run_script(check)
