"""Trigger: a rename of west's mount is delayed by 6 s in the network, and both the supervisor and the daemon are killed.
After the kernel has failed that call, east opens the target. It saves a newer version through that descriptor 8 s later.
Expected: the newer version stays.
Actual: the rename replaces the open file, because an open leaves nothing in the log that could block it.
With --control east opens the target 13.2 s after the error, when no operation of the mount can apply any more.
"""

import os
import time

from aborted_mount import abort_mount_during
from devcluster import DevCluster, PromiseBroken, run_script


def check(is_control: bool) -> None:
    with DevCluster("--shards", "4") as cluster:
        with abort_mount_during(cluster, lambda: os.rename(cluster.west / "state.tmp", cluster.west / "state")):
            if is_control:
                time.sleep(13.2)
            descriptor = os.open(cluster.east / "state", os.O_WRONLY)
            time.sleep(8)  # The delayed request arrives.
            os.write(descriptor, b"newer content")
            os.fsync(descriptor)
            os.close(descriptor)
        if (content := (cluster.europe / "state").read_text()) != "newer content":
            raise PromiseBroken("'newer content', whose fsync and close succeeded", repr(content))


run_script(check)
