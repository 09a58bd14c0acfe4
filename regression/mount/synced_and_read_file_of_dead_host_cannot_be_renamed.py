"""A synced file that nobody has mapped cannot be renamed after its writer's host dies, if a second descriptor has read it.

Trigger: a program on europe opens a file with O_RDWR, writes and calls fsync. `cat` reads the file on that mount. After 5 s
(--long: 40 s) without any call the mount is cut off for good. East renames the file to an absent name.
Expected: success, because the file was neither mapped nor written in the last 2 s. The control leaves `cat` out.
"""

import os
import sys
import time

from devcluster import DevCluster, PromiseBroken, run_script


def check(is_control: bool) -> None:
    with DevCluster("--shards", "4") as cluster:
        (cluster.east / "database").write_bytes(b"old")
        descriptor = os.open(cluster.europe / "database", os.O_RDWR)
        os.write(descriptor, b"new")
        os.fsync(descriptor)
        if not is_control:
            assert cluster.run_command("cat", cluster.europe / "database").stdout == "new"
        time.sleep(40 if "--long" in sys.argv else 5)
        cluster.inject_fault("partition", "europe-0")
        time.sleep(13)
        assert (cluster.east / "database").read_bytes() == b"new"
        try:
            os.rename(cluster.east / "database", cluster.east / "moved")
        except OSError as error:
            raise PromiseBroken("a successful rename", repr(error)) from error
        finally:
            cluster.inject_fault("heal", "all")


run_script(check)
