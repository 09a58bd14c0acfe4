"""After a daemon's death, a reader that follows a log skips saved bytes and gets part of a record, without an error.

Trigger: the writer has no O_APPEND, as after `program > log`. A follower on its mount reads an unsaved record, and the daemon dies.
The restarted program appends further records, and saves them.
Promise (docs/semantics.md): a reader that follows a log sees only whole records.
Expected: the follower's next read fails, or returns whole records.
With --control, fsync saves the record before the daemon dies.
"""

import contextlib
import os
import signal

from devcluster import DevCluster, PromiseBroken, run_script
from polling import wait_until
from tenant_mounts import get_errno

RECORDS = b"user=alice action=deny-delete\nuser=bob action=read\n"


def check(is_control: bool) -> None:
    with DevCluster("--shards", "1") as cluster:
        path, daemon_pid = cluster.east / "log", cluster.get_daemon_pid("east-0")
        writer = os.open(path, os.O_WRONLY | os.O_CREAT | os.O_TRUNC)
        os.write(writer, b"started\n")
        os.fsync(writer)
        follower = os.open(path, os.O_RDONLY)
        os.write(writer, b"user=carol action=list\n")
        print("before the restart:", os.read(follower, 4096))
        if is_control:
            os.fsync(writer)
        os.kill(daemon_pid, signal.SIGKILL)
        get_errno(lambda: os.close(writer))
        wait_until(lambda: get_errno(lambda: os.listdir(cluster.east)) == 0, "the mount has a new daemon")
        with open(path, "ab") as file:
            file.write(RECORDS)
        data = None
        with contextlib.suppress(OSError):
            data = os.read(follower, 4096)
        print("after the restart:", data)
        get_errno(lambda: os.close(follower))
        if data not in (None, RECORDS):
            raise PromiseBroken(f"an error or {RECORDS!r}", repr(data))


run_script(check)
