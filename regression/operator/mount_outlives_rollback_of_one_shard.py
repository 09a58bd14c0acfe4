"""Trigger: `kivo node trust-disk` on an old copy of east-node-1, which has no replica of the control log, while a mount that has seen later saves runs.
Expected (runbook): that mount fails until it is mounted again, and a mount that has seen none of those saves keeps working.
Actual: it continues, with a cache and log indexes of the discarded history. The control trusts the current disk.
"""

import time
from pathlib import Path

from devcluster import DevCluster, PromiseBroken, run_script

SHARD_SHIFT = 56  # The high byte of an inode number is its shard. Odd shards are on the nodes with index 1.


def create_directory(cluster: DevCluster) -> str:
    for index in range(200):
        (directory := cluster.west / f"directory-{index}").mkdir()
        if (directory.stat().st_ino >> SHARD_SHIFT) % 2 == 1:
            return directory.name
    raise RuntimeError("no directory was placed in an odd shard")


def read_file(path: Path) -> str | None:
    try:
        return path.read_text()
    except OSError:
        return None


def roll_back_shard(cluster: DevCluster, name: str, is_control: bool) -> bool:
    """Returns False if the session of the west mount expired before its saves, since the control log has no quorum then."""
    (cluster.europe / name).write_text("before the copy")
    time.sleep(2)
    cluster.inject_fault("kill", "europe")
    time.sleep(8)
    cluster.inject_fault("kill", "east-node-0")
    cluster.inject_fault("snapshot", "east-node-1")
    try:
        for index in range(5):
            (cluster.west / name).write_text(f"after the copy {index}")
        (cluster.west / name).read_text()
    except OSError:
        return False
    cluster.inject_fault("kill", "west")
    cluster.inject_fault("kill" if is_control else "restore", "east-node-1")
    cluster.inject_fault("start", "east")
    cluster.inject_fault("start", "europe")
    deadline = time.monotonic() + 60
    while cluster.run_kivo("node", "trust-disk", "east-node-1", check=time.monotonic() > deadline).returncode != 0:
        time.sleep(1)
    return True


def check(is_control: bool) -> None:
    for _ in range(3):
        with DevCluster("--shards", "4", "--nodes-per-region", "2") as cluster:
            name, expected = f"{create_directory(cluster)}/file", "after trust-disk"
            if not roll_back_shard(cluster, name, is_control):
                continue
            deadline = time.monotonic() + 60
            while read_file(cluster.europe / name) is None and time.monotonic() < deadline:
                time.sleep(1)
            (cluster.europe / name).write_text(expected)
            deadline = time.monotonic() + 20
            while (actual := read_file(cluster.west / name)) is None and time.monotonic() < deadline:
                time.sleep(1)
            if actual != (expected if is_control else None):
                raise PromiseBroken(repr(expected) if is_control else "errors on the west mount", repr(actual))
            return
    raise RuntimeError("the saves outlasted the session in 3 attempts")


run_script(check)
