"""A paused mount's earlier buffered change undoes a hidden caller's later ftruncate.

Trigger: the caller preallocates a file, west appends to it or empties it without fsync and is paused past its lease. The caller
truncates the file to the preallocated size, syncs and closes it. Then west resumes.
Expected: an error, or that size afterwards. --control uses a mount whose daemon sees the caller.
"""

import os

from devcluster import DevCluster, PromiseBroken, run_script
from extra_mount import ExtraMount

FILE_SIZE = 4096


def get_result(function, *arguments) -> str:
    try:
        function(*arguments)
        return "success"
    except OSError as error:
        return error.strerror


def check(is_control: bool) -> None:
    with DevCluster("--shards", "4") as cluster, ExtraMount(cluster, is_hidden=not is_control) as mount:
        failures = []
        for index, (change, is_paused) in enumerate((change, is_paused) for is_paused in (False, True) for change in ("append", "truncation")):
            name = f"file{index}"
            (cluster.west / name).write_bytes(b"head")
            descriptor = os.open(mount.path / name, os.O_WRONLY)
            other_descriptor = os.open(cluster.west / name, os.O_WRONLY | os.O_APPEND)
            os.posix_fallocate(descriptor, 0, FILE_SIZE)
            if change == "append":
                os.write(other_descriptor, b"west")
            else:
                os.ftruncate(other_descriptor, 0)
            if is_paused:
                cluster.inject_fault("pause", "west-0")
            results = [get_result(os.ftruncate, descriptor, FILE_SIZE), get_result(os.fsync, descriptor), get_result(os.close, descriptor)]
            previous_size = (cluster.europe / name).stat().st_size
            if is_paused:
                cluster.inject_fault("resume", "west-0")
            other_result = get_result(os.close, other_descriptor)
            size = (cluster.europe / name).stat().st_size
            print(f"{change} paused={is_paused}: {results}, west's close {other_result}, size {previous_size} then {size}")
            if set(results) == {"success"} and size != FILE_SIZE:
                failures.append(f"{size} bytes after west's {change}")
        if failures:
            raise PromiseBroken(f"an error or {FILE_SIZE} bytes", str(failures))


run_script(check)
