"""A hidden caller's ftruncate succeeds without effect if it follows fallocate and another mount's unsaved change.

Trigger: the caller preallocates a file, west appends to it or empties it without fsync, and the caller truncates it to the
preallocated size. No fault. Expected: an error, or that size after both have closed it. Actual: west's earlier change
survives, because the daemon takes the request for a rollback. With --saved west calls fsync, and ftruncate must succeed.
--control uses a mount whose daemon sees the caller.
"""

import os
import sys

from devcluster import DevCluster, PromiseBroken, run_script
from extra_mount import ExtraMount

FILE_SIZE = 4096


def check(is_control: bool) -> None:
    with DevCluster("--shards", "4") as cluster, ExtraMount(cluster, is_hidden=not is_control) as mount:
        failures = []
        for index, change in enumerate(["append", "truncation"] * 3):
            name = f"file{index}"
            (cluster.west / name).write_bytes(b"head")
            with (
                open(os.open(mount.path / name, os.O_WRONLY), "wb", buffering=0) as file,
                open(cluster.west / name, "ab", buffering=0) as other_file,
            ):
                os.posix_fallocate(file.fileno(), 0, FILE_SIZE)
                if change == "append":
                    other_file.write(b"west")
                else:
                    other_file.truncate(0)
                if "--saved" in sys.argv:
                    os.fsync(other_file.fileno())
                try:
                    os.ftruncate(file.fileno(), FILE_SIZE)
                    result = "success"
                except OSError as error:
                    result = error.strerror
            size = (cluster.europe / name).stat().st_size
            is_accepted_refusal = result != "success" and "--saved" not in sys.argv and not is_control
            if (result, size) != ("success", FILE_SIZE) and not is_accepted_refusal:
                failures.append(f"{result} and {size} bytes after west's {change}")
        if failures:
            raise PromiseBroken(f"success and {FILE_SIZE} bytes", str(failures))


run_script(check)
