"""A new, empty file cannot be renamed if its creator is cut off right after the close.

Trigger: europe creates and closes two files, one with O_APPEND, and is cut off. East renames each onto an existing file.
Expected: success, because no write was lost. --control leaves out the partition.
"""

import os

from devcluster import DevCluster, PromiseBroken, run_script

OPEN_FLAGS = {"positional": os.O_WRONLY, "appending": os.O_WRONLY | os.O_APPEND}


def check(is_control: bool) -> None:
    with DevCluster("--shards", "4") as cluster:
        (cluster.east / "target").write_bytes(b"old")
        for name, flags in OPEN_FLAGS.items():
            descriptor = os.open(cluster.europe / name, flags | os.O_CREAT)
            os.dup(descriptor)  # The duplicate delays RELEASE.
            os.close(descriptor)
        if not is_control:
            cluster.inject_fault("partition", "europe-0")
        for name in OPEN_FLAGS:
            try:
                os.rename(cluster.east / name, cluster.east / "target")
            except OSError as error:
                raise PromiseBroken(f"the rename of {name} to succeed", str(error.strerror)) from error


run_script(check)
