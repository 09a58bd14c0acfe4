"""Python's shutil.move copies a directory after any error of its rename, and so publishes a file that has lost writes.

Trigger: west's daemon is killed while `next/nested/page` awaits its first save, and the program ignores the error of close.
Expected: shutil.move fails, or the page is whole. --control leaves the kill out.
"""

import contextlib
import os
import shutil

from devcluster import DevCluster, PromiseBroken, run_script

FIRST_HALF, SECOND_HALF = b"first half, ", b"second half\n"


def check(is_control: bool) -> None:
    with DevCluster("--shards", "4") as cluster:
        (cluster.west / "next/nested").mkdir(parents=True)
        descriptor = os.open(cluster.west / "next/nested/page", os.O_WRONLY | os.O_CREAT, 0o644)
        os.write(descriptor, FIRST_HALF)
        os.write(descriptor, SECOND_HALF)
        if not is_control:
            cluster.inject_fault("kill", "west-0")
        with contextlib.suppress(OSError):
            os.close(descriptor)
        published = cluster.east / "current/nested/page"
        try:
            shutil.move(cluster.west / "next", cluster.west / "current")
        except shutil.Error:
            if is_control:
                raise
            if not published.exists():
                return
        if (content := published.read_bytes()) != FIRST_HALF + SECOND_HALF:
            raise PromiseBroken("an error and no page, or the whole page", repr(content))


run_script(check)
