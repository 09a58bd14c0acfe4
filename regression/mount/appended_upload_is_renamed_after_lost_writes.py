"""An upload that is written with O_APPEND takes an absent name although it has lost writes, because it could be a log.

Trigger: europe is cut off with an unsaved append, its close fails, and east renames the file to an absent name.
Expected: rename fails with EIO. Actual: it succeeds. --control saves the append before the partition.
"""

import contextlib
import errno
import os
import time

from devcluster import DevCluster, PromiseBroken, run_script

FIRST_HALF, SECOND_HALF = b"first half, ", b"second half\n"


def check(is_control: bool) -> None:
    with DevCluster("--shards", "4") as cluster:
        descriptor = os.open(cluster.europe / "upload.partial", os.O_WRONLY | os.O_CREAT | os.O_APPEND, 0o644)
        os.write(descriptor, FIRST_HALF)
        os.fsync(descriptor)
        os.write(descriptor, SECOND_HALF)
        if is_control:
            os.fsync(descriptor)
        cluster.inject_fault("partition", "europe")
        time.sleep(11)
        with contextlib.suppress(OSError):
            os.close(descriptor)
        try:
            os.rename(cluster.east / "upload.partial", cluster.east / "upload")
        except OSError as error:
            if error.errno != errno.EIO:
                raise
            return
        if (content := (cluster.east / "upload").read_bytes()) != FIRST_HALF + SECOND_HALF:
            raise PromiseBroken("EIO from rename, or the whole content", f"success and {content!r}")


run_script(check)
