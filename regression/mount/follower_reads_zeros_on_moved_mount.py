"""sendfile returns zeros that were never written, on a fully privileged mount whose path has changed.

Trigger: a mount runs in its own PID namespace, the parent of its mount point is renamed, and west truncates a log that is
appended to and read there. Expected: only bytes of records. Actual: zeros beyond the new end, because the supervisor opens
inodes through the old path, and the daemon answers the short read after that has failed. --control omits the rename.
"""

import os
import threading
import time
from pathlib import Path

from devcluster import DevCluster, PromiseBroken, run_script
from extra_mount import mount_in_pid_namespace
from page_reads import send_file

DURATION = 40
RECORD = b"r" * 99 + b"\n"
READ_SIZE = 32 << 10


def append_records(path: Path, deadline: float) -> None:
    with open(path, "ab", buffering=0) as log:
        while time.monotonic() < deadline:
            log.write(RECORD)
            time.sleep(0.002)


def truncate_repeatedly(path: Path, deadline: float) -> None:
    while time.monotonic() < deadline:
        with open(path, "ab") as log:
            log.write(200 * RECORD)
        time.sleep(0.2)
        os.truncate(path, len(RECORD))
        time.sleep(0.2)


def check_reads(cluster: DevCluster, mount: Path) -> None:
    (cluster.west / "log").write_bytes(RECORD)
    time.sleep(2)
    read_count = wrong_count = 0
    with open(mount / "log", "rb") as reader:
        deadline = time.monotonic() + DURATION
        threads = [
            threading.Thread(target=append_records, args=[mount / "log", deadline]),
            threading.Thread(target=truncate_repeatedly, args=[cluster.west / "log", deadline]),
        ]
        for thread in threads:
            thread.start()
        while time.monotonic() < deadline:
            read_count += 1
            wrong_count += 0 in send_file(reader.fileno(), 0, READ_SIZE)
            time.sleep(0.001)
        for thread in threads:
            thread.join()
    if wrong_count:
        raise PromiseBroken("no zero byte", f"zeros in {wrong_count} of {read_count} calls")


def check(is_control: bool) -> None:
    with DevCluster("--shards", "4") as cluster, mount_in_pid_namespace(cluster) as mount:
        if not is_control:
            mount = mount.parent.rename(cluster.scratch / "parent-renamed") / mount.name
        check_reads(cluster, mount)


run_script(check)
