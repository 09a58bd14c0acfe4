"""Trigger: a program saves a file in a mount while `kivo backup restore --keep-existing --to-local MOUNT/site` copies the missing file of that name.
A process holds a lock on that mount, so the command uses system calls, as it does for any local directory (--local-directory).
With --keep-existing only missing files return, so later edits stay (docs/guide/snapshots.md, Restoring).
Expected: the file keeps the saved content, as it does when the command writes to the volume directly.
With --control no lock is held.
"""

import fcntl
import os
import signal
import subprocess
import sys

from devcluster import KIVO, DevCluster, PromiseBroken, run_script
from polling import wait_until


def check(is_control: bool) -> None:
    with DevCluster("--shards", "4") as cluster:
        repository, site = cluster.scratch / "repository", cluster.east / "site"
        site.mkdir()
        (site / "video").write_bytes(os.urandom(100 << 20))
        cluster.run_kivo("backup", "create", "--no-encryption", "--repository", repository)
        (site / "video").unlink()
        if "--local-directory" in sys.argv:
            site = cluster.scratch / "site"
            site.mkdir()
        with open(cluster.east / "lock", "w") as lock:
            if not is_control:
                fcntl.flock(lock, fcntl.LOCK_EX)
            arguments = ["backup", "restore", "--quiet", "--repository", repository, "latest", "/site", "--keep-existing", "--to-local", site]
            restore = subprocess.Popen([KIVO, *arguments], stderr=subprocess.DEVNULL)
            wait_until(lambda: os.listdir(site), "the restore has created its temporary file", interval=0.001)
            # The pause stands for the time that a larger file takes.
            restore.send_signal(signal.SIGSTOP)
            try:
                with open(site / "video", "xb") as file:
                    file.write(b"new upload")
            finally:
                restore.send_signal(signal.SIGCONT)
            status = restore.wait(100)
        if (actual := (site / "video").read_bytes()) != b"new upload":
            raise PromiseBroken("the 10 saved bytes", f"the backup's {len(actual)} bytes, and status {status}")


run_script(check)
