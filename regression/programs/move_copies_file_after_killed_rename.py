"""shutil.move replaces a saved file with an incomplete one that was created without O_EXCL, if the daemon dies during the rename.

Trigger: a program moves a file that has buffered writes. The daemon is killed while the rename waits for their commit.
Expected: the destination has its saved content or the whole new one. The control creates the file with O_EXCL.
"""

import contextlib
import os
import shutil
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from devcluster import DevCluster, PromiseBroken, run_script
from extra_mount import ExtraMount

MAX_ATTEMPT_COUNT = 3


def kill_during_rename(mount: ExtraMount) -> None:
    deadline = time.monotonic() + 5
    while time.monotonic() < deadline:
        if "fuse_rename" in Path(f"/proc/{os.getpid()}/stack").read_text():
            time.sleep(0.01)  # The next daemon would answer a request that this one has not read.
            signal.pidfd_send_signal(mount.daemon_pidfd, signal.SIGKILL)
            return


def check_move(is_control: bool) -> None:
    with DevCluster("--shards", "4") as cluster, ExtraMount(cluster) as mount, ThreadPoolExecutor() as executor:
        new_content = os.urandom(2 << 20)
        (mount.path / "cover").write_bytes(b"saved")
        descriptor = os.open(mount.path / "upload", os.O_WRONLY | os.O_CREAT | (os.O_EXCL if is_control else 0), 0o644)
        killer = executor.submit(kill_during_rename, mount)
        os.write(descriptor, new_content)
        with contextlib.suppress(OSError):
            shutil.move(mount.path / "upload", mount.path / "cover")
        killer.result()
        with contextlib.suppress(OSError):
            os.close(descriptor)
        if (content := (cluster.west / "cover").read_bytes()) not in (b"saved", new_content):
            raise PromiseBroken("the saved or the new content", f"{len(content)} bytes")


def check(is_control: bool) -> None:
    for _ in range(MAX_ATTEMPT_COUNT):
        check_move(is_control)


run_script(check)
