#!/usr/bin/env python3
"""`kivo tenant create` must not stall a rename for as long as it labels the tree, and with it unrelated renames of that mount.

Trigger: round trips are 70 to 80 ms. /blog has 700,000 files in one shard, and the directory new/2027/01/10, which is labelled last.
While the tenant is created, a program saves /blog/tmp/upload, and renames it into that directory.
The kernel holds the mount's rename mutex during that wait.
Promises: the directory "may be in use", and no call waits over 30 s.
Expected: that rename, and one between two directories outside the tenant, each return within 30 s.
With --control, no tenant is created.
"""

import contextlib
import json
import os
import subprocess
import threading
import time
from pathlib import Path

from devcluster import KIVO, DevCluster, PromiseBroken, run_script
from polling import wait_until

FILE_COUNT = 700_000


def check(is_control: bool) -> None:
    with DevCluster("--shards", "1", "--rtt", "east-west=70ms,east-europe=75ms,west-europe=80ms") as cluster, contextlib.ExitStack() as stack:
        for name in ("blog/tmp", "shop/tmp", "shop/uploads"):
            (cluster.east / name).mkdir(parents=True)
        cluster.run_kivo("populate", "--region", "east", "--files", str(FILE_COUNT), "--file-size", "1", "/blog/uploads", timeout=130)
        # Directories are scanned in the order of their inode numbers, and a new session has the highest.
        cluster.restart_daemon("west-0")
        (cluster.west / "blog/new/2027/01/10").mkdir(parents=True)
        recent = cluster.east / "blog/new/2027/01/10"
        if not is_control:
            arguments = [KIVO, "tenant", "create", "blog", "/blog", "--config", cluster.directory / "admin.yaml"]
            stack.callback(subprocess.Popen(arguments, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL).kill)

            def count_labelled_inodes() -> int:
                return sum(row["used_files"] for row in json.loads(cluster.run_kivo("tenant", "list", "--json").stdout))

            wait_until(lambda: count_labelled_inodes() > 1000, "the labelling has begun")
        durations: dict[str, float] = {}

        def publish_upload(site: str, destination: Path) -> None:
            (cluster.east / site / "tmp/upload").write_text("upload")
            start_time = time.monotonic()
            os.rename(cluster.east / site / "tmp/upload", destination / "upload")
            durations[site] = round(time.monotonic() - start_time, 1)

        threads = [threading.Thread(target=publish_upload, args=arguments, daemon=True) for arguments in (("blog", recent), ("shop", cluster.east / "shop/uploads"))]
        for thread in threads:
            thread.start()
            time.sleep(1)
        for thread in threads:
            thread.join(35)
        print("seconds per rename:", durations)
        if len(durations) < 2 or max(durations.values()) > 30:
            raise PromiseBroken("two renames within 30 s", f"{len(durations)} that returned, after {durations} s")


if __name__ == "__main__":
    run_script(check)
