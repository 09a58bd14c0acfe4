"""`kivo sync current/ backup` exits with status 0 although the copy lacks files that `current/` had at all times.

Trigger: during the run, a deployment switches the link `current` to an equal release, and begins to remove the old one.
The command is stopped meanwhile, to fix the order.
Expected: a complete copy, or a nonzero exit status. With --control the old release stays.
"""

import shutil
import signal
import subprocess
import time

from devcluster import KIVO, DevCluster, PromiseBroken, run_script

FILE_COUNT = 100


def check(is_control: bool) -> None:
    with DevCluster("--shards", "4") as cluster:
        source, backup = cluster.scratch, cluster.east / "backup"
        for release in ("release-1", "release-2"):
            for index in range(FILE_COUNT):
                (directory := source.joinpath(release, *f"{index:02}")).mkdir(parents=True)
                (directory / "page").write_text("content")
        (source / "current").symlink_to("release-1")
        (source / "next").symlink_to("release-2")
        command = subprocess.Popen([KIVO, "sync", "-q", "--delete", "--parallelism", "1", f"{source}/current/", backup])
        try:
            deadline = time.monotonic() + 60
            while not (backup / "0").exists() and command.poll() is None and time.monotonic() < deadline:
                time.sleep(0.005)
            command.send_signal(signal.SIGSTOP)
            if command.poll() is not None or time.monotonic() >= deadline:
                raise RuntimeError("the command ended before the switch, or made no progress")
            (source / "next").rename(source / "current")
            if not is_control:
                for directory in list((source / "release-1/9").iterdir()):
                    shutil.rmtree(directory)
            command.send_signal(signal.SIGCONT)
            status = command.wait(150)
        finally:
            command.kill()
            command.wait()
        file_count = len(list(backup.rglob("page")))
        print(f"exit status {status}, {file_count} files")
        if status == 0 and file_count != FILE_COUNT:
            raise PromiseBroken(f"{FILE_COUNT} files or a nonzero exit status", f"{file_count} files and exit status 0")


run_script(check)
