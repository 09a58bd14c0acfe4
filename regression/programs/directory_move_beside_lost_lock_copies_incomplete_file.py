"""shutil.move of a directory publishes a file that has lost writes, and returns success, if any lock on the mount was lost too.

Trigger: as in programs/shutil_move_copies_directory_with_lost_writes, but an unrelated file is locked when the daemon is killed.
The rename fails because of that lost lock. The lock's
descriptor is closed about 150 ms after the move starts, so the copy of the tree succeeds.
Expected: shutil.move fails, or the page is whole. The control kills the daemon too, but holds no lock.
"""

import contextlib
import fcntl
import os
import shutil
import threading
import time

from devcluster import DevCluster, PromiseBroken, run_script

FIRST_HALF, SECOND_HALF = b"first half, ", b"second half\n"
RELEASE_DELAYS = (0.15, 0.2, 0.3, 0.4)


def close_descriptor(descriptor: int) -> None:
    with contextlib.suppress(OSError):
        os.close(descriptor)


def check(is_control: bool) -> None:
    with DevCluster("--shards", "4") as cluster:
        for index, release_delay in enumerate(RELEASE_DELAYS):
            source, destination_name = cluster.west / f"next-{index}", f"current-{index}"
            source.mkdir()
            lock_descriptor = os.open(cluster.west / "session", os.O_RDWR | os.O_CREAT)
            if not is_control:
                fcntl.flock(lock_descriptor, fcntl.LOCK_EX)
            descriptor = os.open(source / "page", os.O_WRONLY | os.O_CREAT, 0o644)
            os.write(descriptor, FIRST_HALF)
            os.write(descriptor, SECOND_HALF)
            cluster.inject_fault("kill", "west-0")
            close_descriptor(descriptor)
            time.sleep(2)
            source.stat()
            release = threading.Timer(release_delay, close_descriptor, [lock_descriptor])
            release.start()
            try:
                shutil.move(source, cluster.west / destination_name)
            except OSError as error:
                print(f"release_delay {release_delay}: {type(error).__name__}")
                continue
            finally:
                release.join()
            if (content := (cluster.east / destination_name / "page").read_bytes()) != FIRST_HALF + SECOND_HALF:
                raise PromiseBroken("an error or the whole page", f"success and {content!r} with release_delay {release_delay}")


run_script(check)
