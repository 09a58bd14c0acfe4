"""Trigger: europe is cut off as a program creates the file of a chunked upload. Its session ends before the program's only write, which
its close function makes, and whose error it ignores. After the heal, on the same mount and daemon, it opens the name as PHP's mode "c" does,
writes the second part at its offset, and renames the file.
Promise (docs/design/creates.md, Lost creates): the next create without O_TRUNC or O_EXCL fails once.
Expected: a later call fails, or the published file has both parts. In the control, the failing write starts before the session ends.
"""

import contextlib
import os
import time

from devcluster import DevCluster, PromiseBroken, run_script
from lost_uploads import open_during_partition, prepare_directory, repeat_missed_trigger, wait_for_session


def check(is_control: bool) -> None:
    with DevCluster("--shards", "4") as cluster:
        directory = cluster.europe / "directory"
        prepare_directory(directory)
        (directory / "upload").write_text("old")
        (descriptor,) = open_during_partition(cluster, [directory / "upload.tmp"], False)
        file = open(descriptor, "w")
        file.write("first,")
        time.sleep(0 if is_control else 12)  # The rest of the first part arrives slowly.
        with contextlib.suppress(OSError):
            file.close()
        time.sleep(10)  # The cluster ends the session some seconds after the mount has.
        cluster.inject_fault("heal", "all")
        wait_for_session(cluster, cluster.europe)
        with contextlib.suppress(OSError):
            descriptor = os.open(directory / "upload.tmp", os.O_WRONLY | os.O_CREAT)
            os.pwrite(descriptor, b"second", len("first,"))
            os.close(descriptor)
            (directory / "upload.tmp").rename(directory / "upload")
        if (content := (cluster.west / "directory/upload").read_text()) not in ("old", "first,second"):
            raise PromiseBroken("the old content or both parts", repr(content))


run_script(repeat_missed_trigger(check))
