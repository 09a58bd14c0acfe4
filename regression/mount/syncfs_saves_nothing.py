"""syncfs returns 0 without saving the buffered writes of an open file.

Trigger: a process writes a file and calls syncfs, and the daemon is then killed. Expected: another region reads the data.
Actual: the file is empty, because Linux sends no request for syncfs. --control calls fsync.
"""

import ctypes
import os
import signal

from devcluster import DevCluster, PromiseBroken, run_script
from extra_mount import ExtraMount


def check(is_control: bool) -> None:
    with DevCluster("--shards", "4") as cluster, ExtraMount(cluster) as mount:
        syncfs = ctypes.CDLL(None).syncfs
        descriptor = os.open(mount.path / "file", os.O_WRONLY | os.O_CREAT | os.O_EXCL)
        os.write(descriptor, b"data")
        if is_control:
            os.fsync(descriptor)
        elif syncfs(descriptor) != 0:
            return
        signal.pidfd_send_signal(mount.daemon_pidfd, signal.SIGKILL)
        if (content := (cluster.west / "file").read_bytes()) != b"data":
            raise PromiseBroken("b'data'", repr(content))


run_script(check)
