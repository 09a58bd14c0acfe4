"""Trigger: west's disk is full, 400 MiB of it metadata, and the volume has a snapshot. Most files are deleted, and the others lose their
extended attributes. The operator then deletes the snapshot, as the runbook says. With --control there is no snapshot.
With --only-attributes no file is deleted.
Promises: deletions work on a full volume, no node runs out of space, and deleting the snapshot frees what it retained.
Expected: no flush or log write fails, the snapshot is intact, and a save succeeds within 60 s of its deletion.
Actual, before the fix: each row was copied to the snapshot's history without a check of space, until the file system had 0 bytes free.
"""

import contextlib
import errno
import os
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from devcluster import DevCluster, PromiseBroken, run_script
from full_disks import ATTRIBUTE_NAMES, MIB, SHORT_ROUND_TRIPS, create_metadata, fill_disk, get_free_size, list_space_errors, move_to_small_disk
from polling import poll_until

NODE = "west-node-0"
# Unlinked inodes are collected after 10 s.
COLLECTION_DURATION = 16
RECOVERY_TIMEOUT = 60


def try_change(change, *arguments) -> bool:
    try:
        change(*arguments)
    except OSError as error:
        if error.errno != errno.ENOSPC:
            raise
        return False
    return True


def remove_attributes(path: Path) -> None:
    """A change under a snapshot may be refused until a compaction has freed the rows that earlier ones replaced."""
    for name in ATTRIBUTE_NAMES:
        if not poll_until(lambda: try_change(os.removexattr, path, name), timeout=RECOVERY_TIMEOUT, interval=0.2):
            raise PromiseBroken("a successful removexattr", f"ENOSPC for {RECOVERY_TIMEOUT} s")


def check(is_control: bool) -> None:
    with DevCluster("--rtt", SHORT_ROUND_TRIPS) as cluster, contextlib.ExitStack() as cleanup:
        paths = create_metadata(cluster.east / "files", 400 * MIB)
        value = os.getxattr(paths[-1], ATTRIBUTE_NAMES[0])
        move_to_small_disk(cluster, NODE, cleanup)
        if not is_control:
            cluster.run_kivo("snapshot", "create", "hourly")
        fill_disk(cluster, NODE, 270 * MIB)

        changed_count = len(paths) if "--only-attributes" in sys.argv else len(paths) // 4
        with ThreadPoolExecutor(16) as pool:
            list(pool.map(Path.unlink, paths[changed_count:]))
            list(pool.map(remove_attributes, paths[:changed_count]))
        poll_until(lambda: list_space_errors(cluster, NODE), timeout=COLLECTION_DURATION, interval=0.5)
        if errors := list_space_errors(cluster, NODE):
            raise PromiseBroken("space for the node's own writes", errors[0])
        if not is_control:
            mount_point = cluster.scratch / "snapshots"
            mount_point.mkdir()
            cluster.run_kivo("mount", "--snapshots", "--detach", "--region", "west", mount_point)
            cleanup.callback(subprocess.run, ["umount", "--lazy", mount_point])
            if os.getxattr(mount_point / "hourly" / paths[-1].relative_to(cluster.east), ATTRIBUTE_NAMES[0]) != value:
                raise PromiseBroken("the attribute in the snapshot", "another value")
            cluster.run_kivo("snapshot", "delete", "hourly")

        if not poll_until(lambda: try_change((cluster.europe / "probe").write_bytes, b"saved"), timeout=RECOVERY_TIMEOUT, interval=0.5):
            raise PromiseBroken("a successful save", f"ENOSPC for {RECOVERY_TIMEOUT} s, with {get_free_size(cluster, NODE) // MIB} MiB free")
        if errors := list_space_errors(cluster, NODE):
            raise PromiseBroken("space for the deletion of the snapshot", errors[0])


run_script(check)
