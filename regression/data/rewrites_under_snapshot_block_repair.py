"""Rewrites of chunks that a snapshot retains use up the reserve for repair, so a damaged chunk is never repaired.

Trigger: the stores hold 75% of their capacity, and a snapshot is taken. The files are then truncated to 40%, and one byte of
another file is flipped on west's disk. With --wipe, west is down during the truncation and returns with an empty disk instead.
The control takes no snapshot.
Promise: a damaged chunk is repaired automatically; a region catches up by itself. Uploads stop at 90% for that purpose.
Expected: the volume is healthy again within 60 s, and has space for a save.
Actual: each rewrite may fill a store to 95%, like a repair, but frees nothing while the snapshot exists. All three stores stay
at that limit, so the repair does not fit, and every save fails with ENOSPC although the files have only shrunk.
"""

import os
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from devcluster import DevCluster, PromiseBroken, run_script

CAPACITY, FILE_SIZE = 256 << 20, 4 << 20
REWRITE_DURATION = 25
REPAIR_TIMEOUT = 60


def flip_stored_byte(segment_directory: Path, marker: bytes) -> None:
    for path in segment_directory.iterdir():
        if (offset := path.read_bytes().find(marker)) >= 0:
            with open(path, "r+b") as segment:
                os.pwrite(segment.fileno(), bytes([marker[0] ^ 0xFF]), offset)
                os.fsync(segment.fileno())
            return
    raise RuntimeError(f"no segment in {segment_directory} has the marker")


def check(is_control: bool) -> None:
    with DevCluster("--shards", "4", "--capacity", f"{CAPACITY >> 20}MiB") as cluster, ThreadPoolExecutor(4) as pool:
        paths = [cluster.east / f"file-{index}" for index in range(int(CAPACITY * 0.75) // FILE_SIZE - 1)]
        content = os.urandom(FILE_SIZE)
        (cluster.east / "upload").write_bytes(content)
        list(pool.map(lambda path: path.write_bytes(os.urandom(FILE_SIZE)), paths))
        cluster.run_kivo("status", "--wait-healthy", "60s")
        if not is_control:
            cluster.run_kivo("snapshot", "create", "hourly")
        if "--wipe" in sys.argv:
            cluster.inject_fault("wipe", "west")
        list(pool.map(lambda path: os.truncate(path, FILE_SIZE * 2 // 5), paths))
        time.sleep(REWRITE_DURATION)

        if "--wipe" in sys.argv:
            cluster.inject_fault("start", "west")
        else:
            cluster.run_kivo("status", "--wait-healthy", "30s")
            flip_stored_byte(cluster.directory / "nodes/west-node-0/data/chunks/segments", content[1000:1032])
            if (cluster.west / "upload").read_bytes() != content:
                raise PromiseBroken("the saved content", "other bytes")
        status = cluster.run_kivo("status", "--wait-healthy", f"{REPAIR_TIMEOUT}s", check=False)
        print(status.stdout)
        if status.returncode:
            problems = " ".join(status.stdout.partition("Problems:")[2].partition("Warnings:")[0].split())
            raise PromiseBroken(f"a healthy volume within {REPAIR_TIMEOUT} s", problems)
        try:
            (cluster.east / "later").write_bytes(content)
        except OSError as error:
            raise PromiseBroken("a save, since the files have only shrunk", str(error.strerror)) from error


run_script(check)
