"""An unconfirmed upload with one copy is never decided while no second store has space, and its file blocks every call.

Trigger: west is down, and europe overwrites files. Other data fills east's file system into the reserve for repair, which
leaves space for metadata. The uploads of that moment are stored in europe and refused by east.
Expected: these saves fail with ENOSPC or succeed, and the files can be read and deleted.
Actual: the saves hang, and so do `stat`, reads and `unlink` of these files on every mount, until space or west returns.
The control leaves west running. With --no-metadata-space, the reserve for metadata is used up too.
"""

import contextlib
import errno
import os
import shutil
import subprocess
import sys
import threading
import time
from collections.abc import Callable
from pathlib import Path

from devcluster import DevCluster, PromiseBroken, run_script

WRITER_COUNT = 16
ROUND_COUNT = 3
# On this file system of 4 GiB, repair leaves 512 MiB free, and metadata 384 MiB.
FREE_SIZE = (300 if "--no-metadata-space" in sys.argv else 470) << 20
CALL_TIMEOUT = 35


def move_to_tmpfs(cluster: DevCluster, directory: Path, cleanup: contextlib.ExitStack) -> None:
    original = directory.rename(directory.with_name("original"))
    directory.mkdir()
    cluster.run_command("mount", "-t", "tmpfs", "-o", "size=4g", "tmpfs", directory)
    cleanup.callback(subprocess.run, ["umount", "--lazy", directory])
    shutil.copytree(original, directory, dirs_exist_ok=True)


def fill_file_system(filler: Path) -> None:
    usage = os.statvfs(filler.parent)
    with open(filler, "wb") as file:
        os.posix_fallocate(file.fileno(), 0, usage.f_bavail * usage.f_frsize - FREE_SIZE)


def start_thread(function: Callable[..., object], *arguments: object) -> threading.Thread:
    thread = threading.Thread(target=function, args=arguments, daemon=True)
    thread.start()
    return thread


def overwrite_file(path: Path, is_stopping: threading.Event) -> None:
    while not is_stopping.wait(0.01):
        try:
            path.write_bytes(os.urandom(16 << 10))
        except OSError as error:
            if error.errno != errno.ENOSPC:
                raise
            return


def check(is_control: bool) -> None:
    with DevCluster("--shards", "4") as cluster, contextlib.ExitStack() as cleanup:
        filler = cluster.directory / "nodes/east-node-0/data/filler"
        cluster.inject_fault("stop", "all")
        move_to_tmpfs(cluster, filler.parent, cleanup)
        cluster.inject_fault("start", "all")
        cleanup.callback(cluster.inject_fault, "kill", "all")
        cluster.run_kivo("status", "--wait-healthy", "60s")
        (cluster.europe / "files").mkdir()
        if not is_control:
            cluster.inject_fault("kill", "west")
            time.sleep(5)

        # Europe's node learns of the full store within a second, and then refuses uploads itself.
        for round_index in range(1 if is_control else ROUND_COUNT):
            is_stopping = threading.Event()
            names = [f"files/{round_index}-{index}" for index in range(WRITER_COUNT)]
            writers = {name: start_thread(overwrite_file, cluster.europe / name, is_stopping) for name in names}
            time.sleep(2)
            fill_file_system(filler)
            time.sleep(3)
            is_stopping.set()
            time.sleep(3)
            blocked_names = [name for name, writer in writers.items() if writer.is_alive()]
            if blocked_names:
                deletion = start_thread(os.unlink, cluster.east / blocked_names[0])
                deletion.join(CALL_TIMEOUT)
                if deletion.is_alive():
                    save_count = sum(writer.is_alive() for writer in writers.values())
                    filler.unlink()
                    for thread in (deletion, *writers.values()):
                        thread.join(2)
                    actual = f"an unlink and {save_count} saves that hung for {CALL_TIMEOUT} s"
                    raise PromiseBroken("ENOSPC from the saves, and a successful unlink", actual)
            filler.unlink()
            time.sleep(11)  # A client's view of the free space is up to 10 s old.


run_script(check)
