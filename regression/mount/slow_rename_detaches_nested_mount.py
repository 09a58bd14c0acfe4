"""A path walk detaches the mounts below a directory whose rename on another mount takes over 1 s.

Trigger: west has a process in a directory, and a mount below it. East renames the directory, which waits for the lease of europe's
paused mount. Meanwhile a process in west calls stat on the old path.
Expected: the nested mount moves with its directory. Actual: the walk waits only 1 s for that move, and its lookup then detaches the mount.
--control does not pause europe's mount.
"""

import os
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from devcluster import DevCluster, PromiseBroken, run_script
from polling import poll_until


def is_mounted(path: Path) -> bool:
    return f" {path} " in Path("/proc/self/mountinfo").read_text()


def check(is_control: bool) -> None:
    with DevCluster("--shards", "1") as cluster:
        (cluster.east / "site/old/cache").mkdir(parents=True)
        old, new = cluster.west / "site/old", cluster.west / "site/new"
        subprocess.run(["mount", "-t", "tmpfs", "tmpfs", old / "cache"], check=True)
        with subprocess.Popen(["sleep", "600"], cwd=old) as user, ThreadPoolExecutor(1) as executor:
            try:
                # A busy directory gets no leases.
                time.sleep(4)
                os.stat(old)
                os.stat(cluster.europe / "site/old")
                if not is_control:
                    cluster.inject_fault("pause", "europe-0")
                rename = executor.submit(os.rename, cluster.east / "site/old", cluster.east / "site/new")
                # A walk that overlaps the recall itself is a limit of the kernel.
                time.sleep(0.8)
                os.path.exists(old)
                rename.result()
                if not poll_until(lambda: is_mounted(new / "cache"), 10):
                    raise PromiseBroken("the nested mount below the new path", "it is below the old path" if is_mounted(old / "cache") else "it was detached")
            finally:
                user.kill()
                subprocess.run(["umount", "--lazy", "--quiet", new / "cache", old / "cache"], check=False)


run_script(check)
