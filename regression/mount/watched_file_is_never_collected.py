"""The space of an unlinked file never returns while another mount has an inotify watch on it, or an overlay has cached it.

Trigger: east adds an inotify watch to each of 8 files, and has none open. West unlinks them; no fault.
Expected: they are collected within 60 s; on Linux a watch keeps no file. Actual: they stay until the watcher exits.
--overlay reads the files once through an overlay instead, and closes them; that fails, as on a local file system. --control only reads them.
"""

import ctypes
import json
import os
import sys
import time

from devcluster import DevCluster, PromiseBroken, run_script

FILE_COUNT, IN_MODIFY, IN_DELETE_SELF = 8, 0x2, 0x400


def wait_for_inode_count(cluster: DevCluster, expected: int) -> int:
    deadline = time.monotonic() + 60
    while (count := json.loads(cluster.run_kivo("fsck", "--json").stdout)["inode_count"]) > expected and time.monotonic() < deadline:
        time.sleep(2)
    return count


def check(is_control: bool) -> None:
    libc = ctypes.CDLL(None)
    with DevCluster("--shards", "4") as cluster:
        (cluster.west / "files").mkdir()
        for index in range(FILE_COUNT):
            (cluster.west / "files" / str(index)).write_bytes(os.urandom(4 << 20))
        directory, uses_overlay = cluster.east / "files", "--overlay" in sys.argv and not is_control
        if uses_overlay:
            for name in ("empty", "overlay"):
                (cluster.scratch / name).mkdir()
            cluster.run_command("mount", "-t", "overlay", "overlay", "-o", f"lowerdir={directory}:{cluster.scratch}/empty", cluster.scratch / "overlay")
            directory = cluster.scratch / "overlay"
        try:
            watcher = libc.inotify_init()
            for path in directory.iterdir():
                path.read_bytes()
                if not is_control and not uses_overlay:
                    assert libc.inotify_add_watch(watcher, bytes(path), IN_MODIFY | IN_DELETE_SELF) > 0
            for path in (cluster.west / "files").iterdir():
                path.unlink()
            count = wait_for_inode_count(cluster, 2)
            os.close(watcher)
        finally:
            if uses_overlay:
                cluster.run_command("umount", directory)
        if count > 2:
            raise PromiseBroken("2 inodes after 60 s", f"{count}, and {wait_for_inode_count(cluster, 2)} once the watcher or overlay is gone")


run_script(check)
