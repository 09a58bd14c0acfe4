"""A path walk detaches the mounts below a moved directory while local calls hold a lock on its new path.

Trigger: west has a process in a directory, and a mount below it. 16 threads in west keep creating directories in `archive`, and so
queue for its lock. East moves the first directory below `archive`, and a process in west calls stat on the old path.
Expected: the nested mount moves with its directory. Actual: the walk goes on when the supervisor's lookup of the
new path has been blocked twice, and its own lookup then detaches the mount. --control creates no directories.
"""

import os
import subprocess
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from devcluster import DevCluster, PromiseBroken, run_script
from polling import poll_until

THREAD_COUNT = 16


def is_mounted(path: Path) -> bool:
    return f" {path} " in Path("/proc/self/mountinfo").read_text()


def create_directories(parent: Path, stop: threading.Event) -> None:
    while not stop.is_set():
        tempfile.mkdtemp(dir=parent)


def check(is_control: bool) -> None:
    with DevCluster("--shards", "1") as cluster:
        (cluster.east / "site/old/cache").mkdir(parents=True)
        (cluster.east / "archive/year").mkdir(parents=True)
        old, new = cluster.west / "site/old", cluster.west / "archive/year/new"
        stop = threading.Event()
        subprocess.run(["mount", "-t", "tmpfs", "tmpfs", old / "cache"], check=True)
        with subprocess.Popen(["sleep", "600"], cwd=old) as user, ThreadPoolExecutor(THREAD_COUNT) as executor:
            try:
                # A busy directory gets no leases.
                time.sleep(4)
                os.stat(old)
                creators = [executor.submit(create_directories, cluster.west / "archive", stop) for _ in range(0 if is_control else THREAD_COUNT)]
                time.sleep(0.2)
                os.rename(cluster.east / "site/old", cluster.east / "archive/year/new")
                os.path.exists(old)
                stop.set()
                for creator in creators:
                    creator.result()
                if not poll_until(lambda: is_mounted(new / "cache"), 10):
                    raise PromiseBroken("the nested mount below the new path", "it is below the old path" if is_mounted(old / "cache") else "it was detached")
            finally:
                stop.set()
                user.kill()
                subprocess.run(["umount", "--lazy", "--quiet", new / "cache", old / "cache"], check=False)


run_script(check)
