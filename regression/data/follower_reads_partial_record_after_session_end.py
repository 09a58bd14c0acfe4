"""After the end of a session, a reader that follows a log skips saved bytes and gets part of a record, without an error.

Trigger: the writer has no O_APPEND, as after `program > log`. A follower on its mount reads an unsaved record, and the mount is cut off for 12 s.
The program then appends further records, and saves them. The script misses the bug if the record commits before the partition.
Expected: the follower's next read fails, or returns whole records (docs/semantics.md).
With --control, fsync saves the record before the partition.
"""

import contextlib
import os
import time

from devcluster import DevCluster, PromiseBroken, run_script
from polling import wait_until
from tenant_mounts import get_errno

RECORDS = b"user=alice action=deny-delete\nuser=bob action=read\n"


def check(is_control: bool) -> None:
    with DevCluster("--shards", "1") as cluster:
        path = cluster.west / "log"
        writer = os.open(path, os.O_WRONLY | os.O_CREAT | os.O_TRUNC)
        os.write(writer, b"started\n")
        os.fsync(writer)
        follower = os.open(path, os.O_RDONLY)
        os.write(writer, b"user=carol action=list\n")
        print("before the partition:", os.read(follower, 4096))
        if is_control:
            os.fsync(writer)
        cluster.inject_fault("partition", "west-0")
        time.sleep(12)  # The session must expire.
        cluster.inject_fault("heal", "west-0")
        print("errno of close:", get_errno(lambda: os.close(writer)))
        wait_until(lambda: cluster.run_command("mktemp", "-p", cluster.west, check=False).returncode == 0, "west has a session")
        with open(path, "ab") as file:
            file.write(RECORDS)
        data = None
        with contextlib.suppress(OSError):
            data = os.read(follower, 4096)
        print("after the partition:", data)
        get_errno(lambda: os.close(follower))
        if data not in (None, RECORDS):
            raise PromiseBroken(f"an error or {RECORDS!r}", repr(data))


run_script(check)
