"""Trigger: west has a directory open, east moves it to another parent, and west saves or unlinks a file by the new path.
Expected: the next open through the older descriptor finds the saved file, and misses the unlinked one.
Actual: it often gets the previous answer, because the mount does not wait for its own recall in the directory's other node.
With --control west moves the directory itself.
"""

import os
import time

from devcluster import DevCluster, PromiseBroken, run_script

FILE_COUNT = 100


def can_open(name: str, directory: int) -> bool:
    try:
        os.close(os.open(name, os.O_RDONLY, dir_fd=directory))
    except FileNotFoundError:
        return False
    return True


def check(is_control: bool) -> None:
    with DevCluster("--shards", "4") as cluster:
        (cluster.west / "new" / "job").mkdir(parents=True)
        (cluster.west / "active").mkdir()
        directory = os.open(cluster.west / "new" / "job", os.O_DIRECTORY)
        try:
            renaming_mount = cluster.west if is_control else cluster.east
            os.rename(renaming_mount / "new" / "job", renaming_mount / "active" / "job")
            paths = [cluster.west / "active" / "job" / f"result-{index}" for index in range(FILE_COUNT)]
            missed_save_count = missed_unlink_count = 0
            for path in paths:
                for _ in range(4):
                    can_open(path.name, directory)
                path.write_text("saved")
                missed_save_count += not can_open(path.name, directory)
            time.sleep(2)
            for path in paths:
                for _ in range(4):
                    can_open(path.name, directory)
                path.unlink()
                missed_unlink_count += can_open(path.name, directory)
        finally:
            os.close(directory)
        if missed_save_count or missed_unlink_count:
            raise PromiseBroken(
                "each open to see the preceding close or unlink",
                f"ENOENT after {missed_save_count} of {FILE_COUNT} saves, "
                f"and success after {missed_unlink_count} of {FILE_COUNT} unlinks",
            )


run_script(check)
