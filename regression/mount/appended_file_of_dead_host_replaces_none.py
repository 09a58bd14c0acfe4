"""A synced log cannot replace another file after its appender's host dies.

Trigger: a program on europe appends to a log and calls fsync. The mount is cut off for good, and east renames the log over an older one.
Expected: success, because every record is saved. The control closes the log first.
"""

import os

from devcluster import DevCluster, PromiseBroken, run_script


def check(is_control: bool) -> None:
    with DevCluster("--shards", "4") as cluster:
        (cluster.east / "log.1").write_bytes(b"old")
        (cluster.east / "log").touch()
        descriptor = os.open(cluster.europe / "log", os.O_WRONLY | os.O_APPEND)
        os.write(descriptor, b"record")
        os.fsync(descriptor)
        if is_control:
            os.close(descriptor)
        cluster.inject_fault("partition", "europe-0")
        try:
            os.rename(cluster.east / "log", cluster.east / "log.1")
        except OSError as error:
            raise PromiseBroken("a successful rename", repr(error)) from error
        finally:
            cluster.inject_fault("heal", "all")
        assert (cluster.west / "log.1").read_bytes() == b"record"


run_script(check)
