"""Trigger: a process on europe has a directory open, east removes it, and 2 s later that process creates a file in it.
Expected: open fails with ENOENT, as mkdir does.
Actual: open and write succeed, and close fails with EIO, which a shell ignores. The replica leases names in a removed directory.
With --control europe removes the directory itself.
"""

import os
import time

from devcluster import DevCluster, PromiseBroken, run_script


def check(is_control: bool) -> None:
    with DevCluster("--shards", "4") as cluster:
        (cluster.east / "work").mkdir()
        directory = os.open(cluster.europe / "work", os.O_DIRECTORY)
        try:
            os.rmdir((cluster.europe if is_control else cluster.east) / "work")
            time.sleep(2)
            descriptor = os.open("result", os.O_WRONLY | os.O_CREAT | os.O_TRUNC, 0o644, dir_fd=directory)
        except FileNotFoundError:
            return
        finally:
            os.close(directory)
        written_size = os.write(descriptor, b"result")
        try:
            os.close(descriptor)
            close_result = "succeeded"
        except OSError as error:
            close_result = f"failed with {error.strerror!r}"
        raise PromiseBroken("ENOENT from open", f"a descriptor; write returned {written_size}, and close {close_result}")


run_script(check)
