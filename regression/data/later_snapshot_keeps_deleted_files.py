"""Trigger: the volume is full and has the snapshot `old`. All files are deleted. 15 s later the snapshot `new` is taken, which holds no file,
and `old` is deleted, as a schedule or a backup does. With --schedule, a schedule that keeps 2 snapshots does that. The control deletes `old` first.
Promise (docs/operations/runbook.md): deleting files and the oldest snapshots frees a full volume.
Expected: a save succeeds within 60 s, since neither the volume nor any snapshot has a file.
"""

import contextlib
import errno
import os
import subprocess
import sys
import time

from devcluster import DevCluster, PromiseBroken, run_script
from full_disks import MIB, SHORT_ROUND_TRIPS, fill_disk, get_free_size
from hung_disks import move_to_loop_device
from polling import poll_until, wait_until

NODE = "west-node-0"
COLLECTION_DURATION, RECOVERY_TIMEOUT = 15, 60


def check(is_control: bool) -> None:
    with DevCluster("--shards", "2", "--rtt", SHORT_ROUND_TRIPS) as cluster, contextlib.ExitStack() as cleanup:
        move_to_loop_device(cluster, NODE, cleanup)
        paths, content = [cluster.west / f"file-{index}" for index in range(10)], os.urandom(32 * MIB)
        for path in paths:
            path.write_bytes(content)

        def try_save() -> bool:
            try:
                (cluster.east / f"probe-{time.monotonic()}").write_bytes(b"saved")
            except OSError as error:
                if error.errno != errno.ENOSPC:
                    raise
                return False
            return True

        has_schedule = "--schedule" in sys.argv
        if has_schedule:
            cluster.run_kivo("snapshot", "schedule", "set", "rolling", "--every", "10s", "--keep", "2")
            wait_until(lambda: "rolling" in cluster.run_kivo("snapshot", "list").stdout, "the schedule has a snapshot", interval=1)
        else:
            cluster.run_kivo("snapshot", "create", "old")
        fill_disk(cluster, NODE, 330 * MIB)
        wait_until(lambda: not try_save(), "the volume is full", interval=0.5)
        for path in paths:
            path.unlink()
        time.sleep(COLLECTION_DURATION)
        if not has_schedule:
            if is_control:
                cluster.run_kivo("snapshot", "delete", "old")
                time.sleep(COLLECTION_DURATION)
            cluster.run_kivo("snapshot", "create", "new")
            if not is_control:
                cluster.run_kivo("snapshot", "delete", "old")
        if not poll_until(try_save, RECOVERY_TIMEOUT, interval=1):
            mount_point = cluster.scratch / "snapshots"
            mount_point.mkdir()
            cluster.run_kivo("mount", "--snapshots", "--detach", "--region", "west", mount_point)
            cleanup.callback(subprocess.run, ["umount", "--lazy", mount_point])
            print(cluster.run_kivo("snapshot", "list").stdout, "deleted files in snapshots:", list(mount_point.glob("*/file-*")))
            raise PromiseBroken("a successful save", f"ENOSPC for {RECOVERY_TIMEOUT} s, with {get_free_size(cluster, NODE) // MIB} MiB free")


run_script(check)
