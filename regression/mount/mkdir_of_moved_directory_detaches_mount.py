"""A mkdir that fails with EEXIST must not detach a mount or break a working directory.

Trigger: west has a tmpfs below one directory, and its working directory in another. East moves each to another parent.
West then calls mkdir on the new path, as `mkdir -p` and os.makedirs do. --control calls stat instead.
Expected: the tmpfs and its file are at the new path, and getcwd succeeds.
"""

import contextlib
import os

from devcluster import DevCluster, PromiseBroken, run_script

ROUND_COUNT = 3


def check(is_control: bool) -> None:
    failures = []
    with DevCluster("--shards", "4") as cluster:

        def move_directory(name: str) -> None:
            os.rename(cluster.east / "source" / name, cluster.east / "target" / name)
            with contextlib.suppress(FileExistsError):
                (os.stat if is_control else os.mkdir)(cluster.west / "target" / name)

        (cluster.east / "target").mkdir()
        for index in range(ROUND_COUNT):
            old_path, new_path = (cluster.west / parent / f"mounted{index}/cache" for parent in ("source", "target"))
            old_path.mkdir(parents=True)
            cluster.run_command("mount", "-t", "tmpfs", "tmpfs", old_path)
            (old_path / "file").write_text("data")
            move_directory(f"mounted{index}")
            if not (new_path / "file").exists():
                failures.append("tmpfs detached")
            cluster.run_command("umount", new_path, check=False)

            (cluster.west / f"source/working{index}").mkdir()
            os.chdir(cluster.west / f"source/working{index}")
            move_directory(f"working{index}")
            try:
                os.getcwd()
            except FileNotFoundError:
                failures.append("getcwd ENOENT")
            os.chdir("/")
    if failures:
        raise PromiseBroken("an attached tmpfs and a working directory", str(failures))


run_script(check)
