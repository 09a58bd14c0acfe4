"""Trigger: the daemon is killed while a new file has an unsaved write, and the program ignores the error of close. 25 s later it calls
shutil.move to a local disk. The mount sees only an open for reading.
Expected: the destination has its previous content or the whole new one. The control moves the file at once.
"""

import contextlib
import os
import shutil
import time

from devcluster import DevCluster, PromiseBroken, run_script


def check(is_control: bool) -> None:
    with DevCluster("--shards", "2") as cluster:
        source, destination = cluster.west / "upload", cluster.scratch / "cover"
        destination.write_bytes(b"saved")
        descriptor = os.open(source, os.O_WRONLY | os.O_CREAT | os.O_EXCL, 0o644)
        os.write(descriptor, b"new")
        cluster.inject_fault("kill", "west-0")
        with contextlib.suppress(OSError):
            os.close(descriptor)
        time.sleep(0 if is_control else 25)
        with contextlib.suppress(OSError):
            shutil.move(source, destination)
        if (content := destination.read_bytes()) not in (b"saved", b"new"):
            raise PromiseBroken("the saved or the new content", repr(content))


run_script(check)
