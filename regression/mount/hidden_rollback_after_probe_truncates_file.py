"""A hidden caller's failed asynchronous write deletes another mount's append if a read of security.capability precedes it.

Trigger: west appends to a log. The caller asks for the size of that attribute, as ftruncate does, and submits a write from a NULL buffer.
Expected: the log keeps west's record. Actual: the daemon takes the kernel's rollback for an ftruncate. --control reads no attribute.
With --truncation west truncates the log instead. With --fallocate the caller allocates a byte instead of reading the attribute.
"""

import contextlib
import ctypes
import errno
import os
import platform
import struct
import subprocess
import sys
import time
from collections.abc import Iterator
from pathlib import Path

from devcluster import KIVO, DevCluster, PromiseBroken, run_script

LIBC = ctypes.CDLL(None)
IO_SETUP, IO_SUBMIT, IO_GETEVENTS = {"x86_64": (206, 209, 208), "aarch64": (0, 2, 4)}[platform.machine()]
IOCB_CMD_PWRITE = 1


@contextlib.contextmanager
def mount_in_pid_namespace(cluster: DevCluster, *wrapper: str) -> Iterator[Path]:
    """Mounts the volume in east from a new PID namespace, as a container does. wrapper precedes the command."""
    mount_point, state_path = cluster.scratch / "parent" / "mount", cluster.scratch / "mount.state"
    mount_point.mkdir(parents=True)
    configuration_path = cluster.directory / "clients" / "east" / "client.yaml"
    arguments = [KIVO, "mount", "--config", configuration_path, "--state-file", state_path, mount_point]
    process = subprocess.Popen(["unshare", "--pid", "--kill-child=TERM", *wrapper, *arguments], stderr=subprocess.DEVNULL)
    try:
        while not state_path.exists():
            if process.poll() is not None:
                raise RuntimeError(f"kivo mount exited with status {process.returncode}")
            time.sleep(0.1)
        yield mount_point
    finally:
        for parent in cluster.scratch.glob("parent*"):
            cluster.run_command("umount", "--lazy", parent / "mount", check=False)
        process.kill()


def submit_invalid_write(descriptor: int) -> None:
    context, event = ctypes.c_ulong(), (ctypes.c_int64 * 4)()
    request = ctypes.c_char_p(struct.pack("16xH2xIQQ24x", IOCB_CMD_PWRITE, descriptor, 0, 4096))
    LIBC.syscall(IO_SETUP, 1, ctypes.byref(context))
    if LIBC.syscall(IO_SUBMIT, context, 1, ctypes.byref(request)) == 1:
        LIBC.syscall(IO_GETEVENTS, context, 1, 1, event, None)
    if event[2] != -errno.EFAULT:
        raise RuntimeError(f"the write returned {event[2]} instead of EFAULT")


def check(is_control: bool) -> None:
    with DevCluster("--shards", "4") as cluster, mount_in_pid_namespace(cluster) as mount:
        (cluster.west / "log").write_bytes(b"head ")
        descriptor = os.open(mount / "log", os.O_WRONLY | os.O_DIRECT)
        if "--truncation" in sys.argv:
            expected = b"he"
            os.truncate(cluster.west / "log", len(expected))
        else:
            expected = b"head record"
            with open(cluster.west / "log", "ab") as log:
                log.write(b"record")
        if not is_control and "--fallocate" in sys.argv:
            os.posix_fallocate(descriptor, 0, 1)
        elif not is_control:
            LIBC.fgetxattr(descriptor, b"security.capability", None, 0)
        submit_invalid_write(descriptor)
        os.close(descriptor)
        if (content := (cluster.europe / "log").read_bytes()) != expected:
            raise PromiseBroken(repr(expected), repr(content))


run_script(check)
