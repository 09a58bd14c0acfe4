"""Trigger: a rename of west's daemon is delayed by 6 s in the network, and the daemon is killed. After that call has failed,
east saves a newer version.
Expected: the newer version stays.
Actual: the supervisor fails the call before the next daemon has fenced the session, and the rename replaces the saved file.
With --control east saves 8 s after the error.

--cross-shard renames between two shards, so that recovery commits the intents. --chmod widens a mode that east then narrows.
--fsync saves in place.
"""

import os
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from devcluster import DevCluster, PromiseBroken, run_script
from saves import CREATE_FLAGS, save_file

SHARD_SHIFT = 56


def create_directory_in_other_shard(parent: Path) -> Path:
    for index in range(10, 30):
        (directory := parent / str(index)).mkdir()
        if directory.stat().st_ino >> SHARD_SHIFT != parent.stat().st_ino >> SHARD_SHIFT:
            return directory
    raise RuntimeError("20 directories are in their parent's shard")


def check(is_control: bool) -> None:
    with DevCluster("--shards", "4") as cluster, ThreadPoolExecutor(1) as executor:
        directory = create_directory_in_other_shard(cluster.west) if "--cross-shard" in sys.argv else cluster.west
        source, target = directory / "state.tmp", cluster.west / "state"
        target.write_text("original")
        source.write_text("older")
        time.sleep(3.5)  # The write leases end.
        for path in (source, target):
            path.stat()
        if "--fsync" in sys.argv:
            descriptor = os.open(target, os.O_WRONLY)
            os.write(descriptor, b"older")
        cluster.inject_fault("delay", "west-0>*", "6s")
        if "--fsync" in sys.argv:
            result = executor.submit(os.fsync, descriptor)
        else:
            result = executor.submit(target.chmod, 0o666) if "--chmod" in sys.argv else executor.submit(os.rename, source, target)
        time.sleep(0.3)
        kill_time = time.monotonic()
        cluster.inject_fault("kill", "west-0")
        if (error := result.exception(60)) is None:
            raise RuntimeError("the call succeeded")
        print(f"{time.monotonic() - kill_time:.1f} s after the kill: {error!r}")
        if is_control:
            time.sleep(8)
        save_file(cluster.east / "state", b"newer", CREATE_FLAGS)
        (cluster.east / "state").chmod(0o600)
        time.sleep(7)  # The delayed request arrives.
        cluster.inject_fault("heal", "all")
        content, mode = (cluster.europe / "state").read_text(), (cluster.europe / "state").stat().st_mode & 0o777
        if (content, mode) != ("newer", 0o600):
            raise PromiseBroken("'newer' with mode 600", f"{content!r} with mode {mode:o}")


run_script(check)
