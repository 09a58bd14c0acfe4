"""After fchmod and close have returned, another mount still sees the old mode.

Trigger: a file has an unsaved write on east, and fchmod is called there on another, read-only descriptor. There is no fault.
Expected: a stat on west after that descriptor's close shows the new mode. Actual: it shows the old one, because the change
joins the writer's buffer, and a reader's close commits nothing. --control saves the write first.
"""

import os
import stat

from devcluster import DevCluster, PromiseBroken, run_script

FILE_COUNT = 10


def check(is_control: bool) -> None:
    with DevCluster("--shards", "4") as cluster:
        stale_count = 0
        for index in range(FILE_COUNT):
            name = f"file-{index}"
            (cluster.east / name).write_bytes(b"old")
            os.chmod(cluster.east / name, 0o644)
            os.stat(cluster.west / name)
            with open(cluster.east / name, "r+b", buffering=0) as writer:
                with open(cluster.east / name, "rb") as reader:
                    writer.write(b"new")
                    if is_control:
                        os.fsync(writer.fileno())
                    os.fchmod(reader.fileno(), 0o600)
                stale_count += stat.S_IMODE(os.stat(cluster.west / name).st_mode) != 0o600
        if stale_count:
            raise PromiseBroken("mode 600 after close", f"mode 644 for {stale_count} of {FILE_COUNT} files")


run_script(check)
