"""A mapping serves old data without a time bound once both processes of its mount are killed.

Trigger: a process maps a file, the daemon and the supervisor are killed together, and west overwrites the file.
Expected: the new data or a fault. Actual: the old data, because pages have no timeout. --control kills only the daemon.
"""

import errno
import mmap
import os
import signal

from devcluster import DevCluster, PromiseBroken, run_script
from extra_mount import ExtraMount


def read_mapping(mapping: mmap.mmap) -> bytes | None:
    """Returns None for a failed page fault, which is EFAULT inside a system call."""
    reader, writer = os.pipe()
    try:
        return os.read(reader, os.write(writer, mapping))
    except OSError as error:
        if error.errno != errno.EFAULT:
            raise
        return None


def check(is_control: bool) -> None:
    with DevCluster("--shards", "4") as cluster, ExtraMount(cluster) as mount:
        (cluster.west / "file").write_bytes(b"old")
        mapping = mmap.mmap(os.open(mount.path / "file", os.O_RDONLY), 0, prot=mmap.PROT_READ)
        assert read_mapping(mapping) == b"old"
        if is_control:
            signal.pidfd_send_signal(mount.daemon_pidfd, signal.SIGKILL)
        else:
            mount.kill_processes()
        with open(cluster.west / "file", "r+b") as file:
            file.write(b"new")
        if (content := read_mapping(mapping)) not in (b"new", None):
            raise PromiseBroken("b'new' or a fault", repr(content))


run_script(check)
