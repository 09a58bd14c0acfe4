"""Trigger: east-node-0 and west-node-1 have smaller disks, and fill up. Each placement group has one of them, and each region has a node with space.
Expected (docs/semantics.md): the volume counts as nearly full, so `write` fails with ENOSPC, no buffered write is lost, and `statfs` shows no space.
Actual: `write` succeeds, `close` reports the loss, and `statfs` shows the space of the larger nodes. The control shrinks both nodes of east.
"""

import errno
import os
import time

from devcluster import DevCluster, PromiseBroken, run_script

FILE_SIZE = 1 << 20


def check(is_control: bool) -> None:
    with DevCluster("--shards", "4", "--nodes-per-region", "2", "--capacity", "512MiB") as cluster:
        for node in ("east-node-0", "east-node-1" if is_control else "west-node-1"):
            cluster.restart_with_setting(node, "capacity", "64MiB")
        try:
            for index in range(256):
                (cluster.east / f"file-{index}").write_bytes(os.urandom(FILE_SIZE))
            raise RuntimeError("the volume accepted twice its capacity")
        except OSError as error:
            if error.errno != errno.ENOSPC:
                raise
        time.sleep(12)
        accepted_size = 0
        try:
            with open(cluster.west / "new", "wb", buffering=0) as file:
                while accepted_size < 8 * FILE_SIZE:
                    accepted_size += file.write(os.urandom(FILE_SIZE))
        except OSError as error:
            print(error)
        saved_size, usage = (cluster.europe / "new").stat().st_size, os.statvfs(cluster.west)
        free_size = usage.f_bavail * usage.f_frsize
        if saved_size != accepted_size or free_size > 8 * FILE_SIZE:
            raise PromiseBroken(f"{accepted_size} saved bytes, and a full volume", f"{saved_size} saved and {free_size} free bytes")


run_script(check)
