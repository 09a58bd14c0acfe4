"""shutil.move replaces a saved file with one whose writes were lost, and returns success (promise 10).

Trigger: a program moves a temporary file that it still has open, as with tempfile.NamedTemporaryFile. The rename
commits the buffered writes, and that commit loses them. The rename then fails with ENOSPC because the volume is
nearly full, or with ECONNABORTED under --kill, which kills the daemon during it. Only EIO makes the mount refuse the copy.
Expected: the destination has its saved content or the whole new one. The control has enough space and no kill.
"""

import contextlib
import errno
import os
import shutil
import signal
import sys
import threading
from pathlib import Path

from devcluster import DevCluster, PromiseBroken, run_script
from extra_mount import ExtraMount

MEBIBYTE = 1 << 20


def fill_volume(cluster: DevCluster) -> None:
    """Uses the remaining space before the writer's mount commits in the background, after 1 s."""
    try:
        with open(cluster.east / "filler", "ab") as filler:
            filler.write(os.urandom(8 * MEBIBYTE))
    except OSError as error:
        if error.errno != errno.ENOSPC:
            raise


def kill_during_rename(mount: ExtraMount) -> None:
    while "fuse_rename" not in Path(f"/proc/{os.getpid()}/stack").read_text():
        pass
    signal.pidfd_send_signal(mount.daemon_pidfd, signal.SIGKILL)


def check(is_control: bool) -> None:
    is_kill = "--kill" in sys.argv
    with DevCluster("--shards", "4", "--capacity", "64MiB") as cluster, ExtraMount(cluster) as mount:
        saved_content, new_content = os.urandom(50000), os.urandom(2 * MEBIBYTE)
        source, destination = mount.path / "upload.tmp", mount.path / "cover"
        destination.write_bytes(saved_content)
        # With O_EXCL the copy would be refused whether or not the failed rename was recorded.
        descriptor = os.open(source, os.O_WRONLY | os.O_CREAT | (os.O_EXCL if is_kill else 0), 0o644)
        if not is_kill and not is_control:
            (cluster.west / "filler").write_bytes(os.urandom(52 * MEBIBYTE))
        os.write(descriptor, new_content)
        if not is_kill and not is_control:
            fill_volume(cluster)
        if is_kill and not is_control:
            threading.Thread(target=kill_during_rename, args=(mount,), daemon=True).start()
        try:
            shutil.move(source, destination)
            outcome = "success"
        except OSError as error:
            outcome = repr(error)
        with contextlib.suppress(OSError):
            os.close(descriptor)
        content = (cluster.west / "cover").read_bytes()
        print(f"shutil.move: {outcome}; the destination has {len(content)} bytes")
        if content not in (saved_content, new_content):
            raise PromiseBroken(f"the saved {len(saved_content)} or the new {len(new_content)} bytes", f"{len(content)} bytes after {outcome}")


run_script(check)
