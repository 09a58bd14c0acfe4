"""A mount that is busy renaming detaches a nested mount when another mount moves its directory and moves it back.

Trigger: no fault. East has `live/site` open, with a tmpfs on its subdirectory `cache`, and four threads rename other files between
directories. West moves `site` to `maintenance`, and back at once. No program in east looks up either path meanwhile.
With --exchange east is idle, and west exchanges `live/site` with `maintenance/site`, which has a tmpfs too (RENAME_EXCHANGE).
Promise: mounts move with a directory that is open. No race of docs/reference/kernel-limits.md applies.
Expected: each tmpfs is still mounted in its directory, so that files written below it do not go to the volume.
Control: west makes only the first move.
"""

import contextlib
import ctypes
import os
import sys
import threading
import time
from pathlib import Path

from devcluster import DevCluster, PromiseBroken, run_script

ROUND_COUNT = 8
AT_FDCWD, RENAME_EXCHANGE = -100, 2
LIBC = ctypes.CDLL(None, use_errno=True)
IS_EXCHANGE = "--exchange" in sys.argv


def repeat_renames(source: Path, target: Path, stop: threading.Event) -> None:
    source.touch()
    while not stop.is_set():
        source, target = source.rename(target), source


def keeps_nested_mounts(cluster: DevCluster, root: str, is_control: bool) -> bool:
    with contextlib.ExitStack() as cleanup:
        (cluster.east / root / "maintenance").mkdir(parents=True)
        descriptors = []
        for parent in ("live", "maintenance") if IS_EXCHANGE and not is_control else ("live",):
            site = cluster.east / root / parent / "site"
            (site / "cache").mkdir(parents=True)
            cluster.run_command("mount", "-t", "tmpfs", "tmpfs", site / "cache")
            (site / "cache/marker").touch()
            descriptors.append(os.open(site, os.O_RDONLY))
            cleanup.callback(os.close, descriptors[-1])
            mount_point = f"/proc/{os.getpid()}/fd/{descriptors[-1]}/cache"
            cleanup.callback(cluster.run_command, "umount", "--lazy", "--no-canonicalize", mount_point, check=False)
        time.sleep(1)
        source, target = cluster.west / root / "live/site", cluster.west / root / "maintenance/site"
        if is_control:
            source.rename(target)
        elif not IS_EXCHANGE:
            source.rename(target).rename(source)
        elif LIBC.renameat2(AT_FDCWD, bytes(source), AT_FDCWD, bytes(target), RENAME_EXCHANGE) != 0:
            raise OSError(ctypes.get_errno(), "renameat2 with RENAME_EXCHANGE failed")
        time.sleep(2.5)
        return all(os.access("cache/marker", os.F_OK, dir_fd=descriptor) for descriptor in descriptors)


def check(is_control: bool) -> None:
    with DevCluster("--shards", "4") as cluster, contextlib.ExitStack() as cleanup:
        for name in ("0", "1"):
            (cluster.east / name).mkdir()
        stop = threading.Event()
        for index in range(0 if IS_EXCHANGE else 4):
            thread = threading.Thread(target=repeat_renames, args=(cluster.east / f"0/{index}", cluster.east / f"1/{index}", stop))
            thread.start()
            cleanup.callback(thread.join)
        cleanup.callback(stop.set)
        failure_count = sum(not keeps_nested_mounts(cluster, f"round-{index}", is_control) for index in range(ROUND_COUNT))
        if failure_count:
            raise PromiseBroken("every nested mount to stay", f"a detached one in {failure_count} of {ROUND_COUNT} rounds")


run_script(check)
