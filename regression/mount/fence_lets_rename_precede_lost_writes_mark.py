"""A file whose writes died with the daemon replaces a saved file, through a rename on another mount.

Trigger: a writer in europe has an unsaved write when its daemon is killed, and east renames the file right after the kill.
Expected: rename fails with EIO. Actual: it succeeds. The rename waits for the dead daemon's write lease, and the next
daemon's fence ends that lease before that daemon marks the file. --control saves the write before the kill.
--lock makes the writer hold a flock, for which the renaming process waits.
"""

import contextlib
import errno
import fcntl
import os
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from devcluster import DevCluster, PromiseBroken, run_script

OLD_CONTENT, FIRST_HALF, SECOND_HALF = b"old and complete\n", b"first half, ", b"second half\n"
ROUND_COUNT = 4
USES_LOCK = "--lock" in sys.argv


def publish_upload(directory: Path) -> None:
    with open(directory / "upload", "rb") as upload:
        if USES_LOCK:
            fcntl.flock(upload, fcntl.LOCK_EX)
        try:
            os.rename(directory / "upload", directory / "report")
        except OSError as error:
            if error.errno != errno.EIO:
                raise


def run_round(cluster: DevCluster, name: str, is_control: bool) -> bytes:
    """Returns the content of the report after the publisher's rename."""
    (cluster.east / name).mkdir()
    (cluster.east / name / "report").write_bytes(OLD_CONTENT)
    descriptor = os.open(cluster.europe / name / "upload", os.O_WRONLY | os.O_CREAT, 0o644)
    if USES_LOCK:
        fcntl.flock(descriptor, fcntl.LOCK_EX)
    os.write(descriptor, FIRST_HALF)
    os.fsync(descriptor)
    with ThreadPoolExecutor() as executor:
        if USES_LOCK:
            publisher = executor.submit(publish_upload, cluster.east / name)
            time.sleep(1)
        os.write(descriptor, SECOND_HALF)
        if is_control:
            os.fsync(descriptor)
        cluster.inject_fault("kill", "europe-0")
        if not USES_LOCK:
            publisher = executor.submit(publish_upload, cluster.east / name)
        publisher.result()
    with contextlib.suppress(OSError):  # The kill has lost the lock and the write.
        os.close(descriptor)
    time.sleep(3)
    return (cluster.east / name / "report").read_bytes()


def check(is_control: bool) -> None:
    with DevCluster("--shards", "4") as cluster:
        contents = [run_round(cluster, f"round-{index}", is_control) for index in range(ROUND_COUNT)]
        print(contents)
        if damaged := [content for content in contents if content not in (OLD_CONTENT, FIRST_HALF + SECOND_HALF)]:
            raise PromiseBroken("the old or the whole new content", f"{damaged[0]!r} in {len(damaged)} of {ROUND_COUNT} rounds")


run_script(check)
