"""A listing whose buffer is slow to fault in makes the kernel serve a replaced name after its lease.

Trigger: getdents on west copies to a mapping of a file on a paused mount. Meanwhile west's daemon is paused too, and east replaces a listed file.
Expected: once both daemons run again, stat on west shows the new file (promise 2). Actual: the old one, for a second.
--control does not pause the mount of the buffer.
"""

import ctypes
import mmap
import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor

from asynchronous_io import get_address
from devcluster import DevCluster, PromiseBroken, run_script

BUFFER_SIZE = 32 << 10


def check(is_control: bool) -> None:
    with DevCluster("--shards", "2") as cluster, ThreadPoolExecutor() as executor:
        (cluster.east / "directory").mkdir()
        for name, content in {"directory/file": b"old", "replacement": b"newer", "buffer": bytes(BUFFER_SIZE)}.items():
            (cluster.east / name).write_bytes(content)
        # A child process would close the descriptors below, and so wait for the paused daemons. They are paused by signals instead.
        west_pid, europe_pid = cluster.get_daemon_pid("west-0"), cluster.get_daemon_pid("europe-0")
        # Only a quiet directory is leased.
        time.sleep(5)
        with open(cluster.europe / "buffer", "rb") as file:
            buffer = mmap.mmap(file.fileno(), BUFFER_SIZE, flags=mmap.MAP_PRIVATE)
        os.listdir(cluster.west / "directory")
        descriptor = os.open(cluster.west / "directory", os.O_RDONLY)
        try:
            if not is_control:
                os.kill(europe_pid, signal.SIGSTOP)
            time.sleep(0.1)
            listing = executor.submit(ctypes.CDLL(None).getdents64, descriptor, ctypes.c_void_p(get_address(buffer)), BUFFER_SIZE)
            time.sleep(0.3)
            os.kill(west_pid, signal.SIGSTOP)
            (cluster.east / "replacement").rename(cluster.east / "directory/file")
            # The daemon keeps the record of a timeout for 2.1 s.
            time.sleep(3)
            os.kill(west_pid, signal.SIGCONT)
            time.sleep(2)
        finally:
            os.kill(west_pid, signal.SIGCONT)
            os.kill(europe_pid, signal.SIGCONT)
        listing.result()
        size = (cluster.west / "directory/file").stat().st_size
        os.close(descriptor)
        buffer.close()
        if size != len(b"newer"):
            raise PromiseBroken("the size of the new file, 5", str(size))


run_script(check)
