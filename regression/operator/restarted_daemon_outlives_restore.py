"""Trigger: the whole cluster is restored while a process has a newer file open. The mount's daemon is killed during the restore, and restarts.
Expected: writes to that descriptor fail, or at least change no other file. The control restarts the nodes on their current disks.
"""

import contextlib
import os
import time

from devcluster import DevCluster, PromiseBroken, run_script

REMOUNT_COUNT = 4


def restart_nodes(cluster: DevCluster, disk_action: str) -> None:
    for action in ("stop", disk_action, "start"):
        cluster.inject_fault(action, "all")
    cluster.run_kivo("status", "--wait-healthy", "60s")


def check(is_control: bool) -> None:
    with DevCluster("--shards", "4") as cluster:
        cluster.inject_fault("stop", "west-0")
        cluster.inject_fault("stop", "europe-0")
        restart_nodes(cluster, "snapshot")

        descriptors = []
        for index in range(REMOUNT_COUNT):
            cluster.inject_fault("start", "west-0")
            (cluster.west / f"worker-{index}.log").write_bytes(b"")
            cluster.inject_fault("stop", "west-0")
            descriptors.append(os.open(cluster.east / f"worker-{index}.log", os.O_WRONLY))

        cluster.inject_fault("stop", "all")
        cluster.inject_fault("kill", "east-0")
        restart_nodes(cluster, "snapshot" if is_control else "restore")
        time.sleep(12)

        expected = b"an upload that was saved after the restore\n"
        cluster.inject_fault("start", "west-0")
        (cluster.west / "upload").write_bytes(expected)

        for descriptor in descriptors:
            with contextlib.suppress(OSError):
                os.write(descriptor, b"LOG RECORD\n")
                os.fsync(descriptor)
            with contextlib.suppress(OSError):
                os.close(descriptor)

        cluster.inject_fault("start", "europe-0")
        actual = (cluster.europe / "upload").read_bytes()
        if actual != expected:
            raise PromiseBroken(repr(expected), f"{actual!r} on a new mount")


run_script(check)
