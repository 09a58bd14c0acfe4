"""Trigger: the whole cluster is restored from copies of stopped nodes, while the mounts keep running.
Expected: after a new save on east, an open on west reads it, or the old mounts fail with an error.
Actual: west keeps reading the content that the restore discarded, because its cache prefers the higher log index.
With --control the nodes restart on their current disks.
"""

import os
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from devcluster import DevCluster, PromiseBroken, run_script


def wait_until_writable(mount: Path) -> bool:
    deadline = time.monotonic() + 40
    while time.monotonic() < deadline:
        try:
            os.symlink("target", mount / f"probe-{time.time_ns()}")
            return True
        except OSError:
            time.sleep(0.5)
    return False


def start_nodes(cluster: DevCluster) -> None:
    cluster.inject_fault("start", "all")
    cluster.run_kivo("status", "--wait-healthy", "90s")


def change_repeatedly(path: Path) -> None:
    for index in range(100):
        path.write_text(str(index))


def check(is_control: bool) -> None:
    with DevCluster("--shards", "1") as cluster:
        (cluster.east / "settings").write_text("in the backup")
        cluster.inject_fault("stop", "all")
        cluster.inject_fault("snapshot", "all")
        start_nodes(cluster)
        if not all(wait_until_writable(mount) for mount in (cluster.east, cluster.west)):
            raise RuntimeError("the mounts did not recover after the backup")
        # These 3,200 saves stand for the activity between a backup and its restore.
        with ThreadPoolExecutor(32) as pool:
            list(pool.map(change_repeatedly, [cluster.east / f"other-{index}" for index in range(32)]))
        (cluster.east / "settings").write_text("after the backup")
        (cluster.west / "settings").read_text()

        cluster.inject_fault("stop", "east-0")
        cluster.inject_fault("stop", "all")
        if not is_control:
            cluster.inject_fault("restore", "all")
        start_nodes(cluster)
        cluster.inject_fault("start", "east-0")
        if not wait_until_writable(cluster.west):
            return
        expected = "saved after the restore"
        (cluster.east / "settings").write_text(expected)
        time.sleep(10)
        actual = (cluster.west / "settings").read_text()
        if actual != expected:
            raise PromiseBroken(repr(expected), f"{actual!r} on west, 10 s after the close on east")


run_script(check)
