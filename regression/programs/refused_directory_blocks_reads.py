"""A process cannot read a file for a minute after its rename of a directory above it was refused, even if it saves the file again.

Trigger: the daemon is killed while a file has an unsaved write. The process renames the directory, overwrites the whole file, and reads it twice.
Expected: the second read returns the new content. The control leaves the rename out.
"""

import contextlib
import os

from devcluster import DevCluster, PromiseBroken, run_script


def check(is_control: bool) -> None:
    with DevCluster("--shards", "4") as cluster:
        (cluster.west / "site").mkdir()
        page = cluster.west / "site" / "page"
        page.write_bytes(b"old")
        descriptor = os.open(page, os.O_WRONLY)
        os.write(descriptor, b"new")
        cluster.inject_fault("kill", "west-0")
        with contextlib.suppress(OSError):
            os.close(descriptor)
        if not is_control:
            with contextlib.suppress(OSError):
                page = page.parent.rename(cluster.west / "moved") / page.name
        with open(page, "r+b") as file:
            file.write(b"new")
        with contextlib.suppress(OSError):
            page.read_bytes()
        try:
            content = page.read_bytes()
        except OSError as error:
            raise PromiseBroken("the new content", repr(error)) from error
        if content != b"new":
            raise PromiseBroken("the new content", repr(content))


run_script(check)
