"""Trigger: a mount's daemon is killed while a file has an unsaved append. The file is restored from a backup, and from a snapshot.
Expected: a rename of either copy over a saved file fails with EIO, as that of the original does. The control kills no daemon, and the renames succeed.
"""

import contextlib
import errno
import os
from pathlib import Path

from devcluster import DevCluster, PromiseBroken, run_script
from polling import wait_until


def is_refused_name(path: Path) -> bool:
    """Reports whether path cannot gain a name."""
    try:
        os.link(path, probe := path.with_name("probe"))
    except OSError as error:
        if error.errno != errno.EIO:
            raise
        return True
    probe.unlink()
    return False


def check(is_control: bool) -> None:
    with DevCluster("--shards", "2") as cluster:
        path = cluster.west / "upload"
        path.write_bytes(b"first half")

        def lose_append() -> bool:
            """Returns False if the append was committed before the kill."""
            descriptor = os.open(path, os.O_WRONLY | os.O_APPEND)
            try:
                os.write(descriptor, b"second half")
                cluster.restart_daemon("west-0")
            finally:
                with contextlib.suppress(OSError):
                    os.close(descriptor)
            return is_refused_name(path)

        if not is_control:
            wait_until(lose_append, "a lost append", timeout=120)
        repository = ("--repository", cluster.scratch / "repository")
        cluster.run_kivo("snapshot", "create", "marked")
        cluster.run_kivo("backup", "create", "--no-encryption", *repository)
        cluster.run_kivo("backup", "restore", "latest", "/upload", "--to", "/from-backup", *repository)
        cluster.run_kivo("restore", "--snapshot", "marked", "/upload", "--to", "/from-snapshot")
        for name in ("from-backup", "from-snapshot"):
            restored, saved = cluster.east / name, cluster.east / "saved"
            if not restored.read_bytes().startswith(b"first half"):
                raise PromiseBroken(f"the saved part in {name}", repr(restored.read_bytes()))
            saved.write_bytes(b"saved")
            try:
                restored.rename(saved)
                error_number = 0
            except OSError as error:
                error_number = error.errno
            if error_number != (expected := 0 if is_control else errno.EIO):
                raise PromiseBroken(f"errno {expected} for the rename of {name}", f"errno {error_number}")


run_script(check)
