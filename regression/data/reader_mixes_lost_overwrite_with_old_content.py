"""Trigger: a read-only descriptor reads the first half of a file that has an unsaved overwrite. The daemon dies, and it reads the second half.
Expected: the second read fails, or both halves are of one version (docs/guide/mounting.md).
With --control, fsync saves the overwrite before the daemon dies, and the read must succeed.
"""

import os
import signal

from devcluster import DevCluster, PromiseBroken, run_script
from polling import wait_until
from tenant_mounts import get_errno

HALF_SIZE = 8192


def check(is_control: bool) -> None:
    with DevCluster("--shards", "1") as cluster:
        path, daemon_pid = cluster.east / "file", cluster.get_daemon_pid("east-0")
        path.write_bytes(b"o" * 2 * HALF_SIZE)
        reader, writer = os.open(path, os.O_RDONLY), os.open(path, os.O_WRONLY)
        os.write(writer, b"n" * 2 * HALF_SIZE)
        halves = [os.read(reader, HALF_SIZE)]
        if is_control:
            os.fsync(writer)
        os.kill(daemon_pid, signal.SIGKILL)
        get_errno(lambda: os.close(writer))
        wait_until(lambda: get_errno(lambda: os.listdir(cluster.east)) == 0, "the mount has a new daemon")
        read_errno = get_errno(lambda: halves.append(os.read(reader, HALF_SIZE)))
        get_errno(lambda: os.close(reader))
        if (is_control or read_errno == 0) and halves != [b"n" * HALF_SIZE] * 2:
            raise PromiseBroken("the overwrite in both halves", f"errno {read_errno}, and halves that start with {[half[:1] for half in halves]}")


run_script(check)
