"""Trigger: with no fault, europe creates a file in an empty directory, and after open has returned east removes the
directory. --control creates the file with O_EXCL, so that the create is not buffered.
Expected: rmdir fails with ENOTEMPTY, and no call of europe fails, because its session and its write lease live.
Actual: rmdir succeeds, and europe's close fails with EIO and loses the write.
"""

import contextlib
import os

from devcluster import DevCluster, PromiseBroken, run_script


def check_save(is_control: bool) -> None:
    with DevCluster("--shards", "4") as cluster:
        for index in range(10):
            name = f"directory-{index}"
            (cluster.europe / name).mkdir()
            descriptor = os.open(cluster.europe / name / "file", os.O_WRONLY | os.O_CREAT | os.O_EXCL * is_control)
            os.write(descriptor, b"content")
            with contextlib.suppress(OSError):
                (cluster.east / name).rmdir()
            try:
                os.close(descriptor)
            except OSError as error:
                raise PromiseBroken("a successful close", f"{error!r} in round {index}") from error


run_script(check_save)
