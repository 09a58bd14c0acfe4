"""Another mount publishes a file whose writes died with the daemon, if its rename arrives before the next daemon's mark.

Trigger: a writer in europe has an unsaved write when its daemon is killed, and east renames the file to an absent name
right after the kill. Expected: rename fails with EIO. --control saves the write before the kill.
"""

import contextlib
import errno
import os
import time

from devcluster import DevCluster, PromiseBroken, run_script

FIRST_HALF, SECOND_HALF = b"first half, ", b"second half\n"
ROUND_COUNT = 4


def run_round(cluster: DevCluster, name: str, is_control: bool) -> None:
    descriptor = os.open(cluster.europe / f"{name}.partial", os.O_WRONLY | os.O_CREAT, 0o644)
    os.write(descriptor, FIRST_HALF)
    os.fsync(descriptor)
    os.write(descriptor, SECOND_HALF)
    if is_control:
        os.fsync(descriptor)
    cluster.inject_fault("kill", "europe-0")
    try:
        os.rename(cluster.east / f"{name}.partial", cluster.east / name)
        if (content := (cluster.east / name).read_bytes()) != FIRST_HALF + SECOND_HALF:
            raise PromiseBroken("EIO from rename, or the whole content", f"success and {content!r}")
    except OSError as error:
        if error.errno != errno.EIO:
            raise
    finally:
        with contextlib.suppress(OSError):  # The kill has lost the write.
            os.close(descriptor)
    time.sleep(3)


def check(is_control: bool) -> None:
    with DevCluster("--shards", "4") as cluster:
        for index in range(ROUND_COUNT):
            run_round(cluster, f"upload-{index}", is_control)


run_script(check)
