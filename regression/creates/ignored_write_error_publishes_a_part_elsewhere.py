"""Trigger: europe is cut off until its session ends, while a program saves the first part of an upload through a buffer of its own.
Its only write is then made by its close function, whose error it ignores. After the heal it appends the second part in east, and renames the file.
Expected: a later call fails, or the published file has both parts. The control has no partition.
"""

import contextlib
import time

from devcluster import DevCluster, PromiseBroken, run_script
from lost_uploads import open_during_partition, prepare_directory, repeat_missed_trigger, wait_for_session


def check(is_control: bool) -> None:
    with DevCluster("--shards", "4") as cluster:
        directory = cluster.europe / "directory"
        prepare_directory(directory)
        (directory / "upload").write_text("old")
        (descriptor,) = open_during_partition(cluster, [directory / "upload.tmp"], is_control)
        file = open(descriptor, "w")
        file.write("first,")
        with contextlib.suppress(OSError):
            file.close()
        if not is_control:
            # The cluster ends the session some seconds after the mount has.
            time.sleep(10)
        cluster.inject_fault("heal", "all")
        wait_for_session(cluster, cluster.europe)
        directory = cluster.east / "directory"
        with contextlib.suppress(OSError):
            with open(directory / "upload.tmp", "a") as file:
                file.write("second")
            (directory / "upload.tmp").rename(directory / "upload")
        if (content := (cluster.west / "directory/upload").read_text()) not in ("old", "first,second"):
            raise PromiseBroken("the old content or both parts", repr(content))


run_script(repeat_missed_trigger(check))
