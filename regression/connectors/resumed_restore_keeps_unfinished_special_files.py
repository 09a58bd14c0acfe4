"""Trigger: `kivo restore --keep-existing` is killed, up to five times, while it restores FIFOs and symbolic links, and is repeated.
Promise: a restore keeps owners, modes, times and links, and resumes when repeated.
Expected: after the last run, each name has the snapshot's mode, group and mtime, and the two names of a symbolic link are one inode.
The control does not interrupt a run.
"""

import os
import subprocess
import time
from pathlib import Path

from devcluster import KIVO, DevCluster, PromiseBroken, run_script
from polling import wait_until


def read_attributes(directory: Path) -> dict[str, tuple[str, int, int, int]]:
    statuses = {path.name: path.lstat() for path in directory.iterdir()}
    return {name: (oct(status.st_mode), status.st_gid, status.st_mtime_ns, status.st_nlink) for name, status in statuses.items()}


def check(is_control: bool) -> None:
    with DevCluster("--shards", "4") as cluster:
        source, site = cluster.scratch / "site", cluster.east / "site"
        source.mkdir()
        for index in range(20):
            os.mkfifo(source / f"fifo-{index}")
            os.chmod(source / f"fifo-{index}", 0o622)
            os.symlink("target", source / f"link-{index}")
            os.link(source / f"link-{index}", source / f"second-link-{index}", follow_symlinks=False)
        cluster.run_kivo("import", source, "/site")
        cluster.run_kivo("snapshot", "create", "saved")
        cluster.run_kivo("rm", *site.iterdir())
        arguments = ["restore", "--quiet", "--snapshot", "saved", "--keep-existing", "--parallelism", "8", "/site"]
        for attempt in range(5):
            name_count = len(os.listdir(site))
            restore = subprocess.Popen([KIVO, *arguments, "--config", cluster.directory / "admin.yaml"])
            wait_until(lambda: len(os.listdir(site)) > name_count or restore.poll() is not None, "the restore has created a name", interval=0.001)
            if not is_control:
                time.sleep(0.01 + 0.013 * attempt)  # The phase within a round trip varies.
                restore.kill()
            restore.wait(100)
        cluster.run_kivo(*arguments)
        expected, actual = read_attributes(source), read_attributes(site)
        if names := sorted(name for name in expected if actual.get(name) != expected[name]):
            raise PromiseBroken(f"{expected[names[0]]} for {names[0]}", f"{actual.get(names[0])} after status 0; {len(names)} names differ")


run_script(check)
