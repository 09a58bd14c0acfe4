"""Trigger: 100,000 files of one directory are deleted while, every 15 s, a mount that has opened no file is killed.
With a tenth of the containers killed as in `kivo bench --churn 3m`, that happens every 2 s.
Promise: an unlinked inode is removed 10 s after no session has it open, or about 40 s after a mount died.
Expected: 120 s after the deletion, statfs counts none of the files.
The control unmounts each of those mounts instead.
"""

import os
import threading
import time

from devcluster import DevCluster, PromiseBroken, run_script
from extra_mount import ExtraMount
from polling import poll_until

FILE_COUNT = 100_000
KILL_INTERVAL = 15
COLLECTION_TIMEOUT = 120


def replace_mounts(cluster: DevCluster, is_control: bool, is_stopped: threading.Event) -> None:
    while not is_stopped.is_set():
        with ExtraMount(cluster) as mount:  # Its exit kills both processes.
            if is_control:
                mount.process.terminate()
                mount.process.wait(30)
        mount.path.rmdir()
        mount.state_path.unlink(missing_ok=True)
        is_stopped.wait(KILL_INTERVAL)


def check(is_control: bool) -> None:
    with DevCluster("--shards", "4", "--rtt", "east-west=2ms,east-europe=4ms,west-europe=5ms") as cluster:

        def count_inodes() -> int:
            usage = os.statvfs(cluster.west)
            return usage.f_files - usage.f_ffree

        cluster.run_kivo("populate", "--region", "east", "--files", FILE_COUNT, "--files-per-directory", FILE_COUNT, "/spool")
        is_stopped = threading.Event()
        replacer = threading.Thread(target=replace_mounts, args=(cluster, is_control, is_stopped))
        replacer.start()
        try:
            cluster.run_kivo("rm", "-r", cluster.east / "spool")
            start_time = time.monotonic()
            poll_until(lambda: count_inodes() < 100, timeout=COLLECTION_TIMEOUT, interval=1)
            inode_count, duration = count_inodes(), time.monotonic() - start_time
        finally:
            is_stopped.set()
            replacer.join(60)
        summary = f"{inode_count} inodes {duration:.0f} s after the deletion"
        print(summary)
        if inode_count >= 100:
            raise PromiseBroken(f"all {FILE_COUNT} unlinked inodes removed within {COLLECTION_TIMEOUT} s", summary)


run_script(check)
