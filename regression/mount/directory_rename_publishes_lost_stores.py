"""The rename of a directory fails once if a file below it has lost writes.

Trigger: a program fills staging/file through a shared mapping. Halfway, an unrelated unlock on the mount writes back the first stores.
The mount is then cut off for 12 s, which loses the rest. The program ignores the error of close, and renames staging.
With --pause the daemon is paused instead. With --fsync the call is the fsync of a new descriptor, as in `sync FILE`.
Expected: the rename fails with EIO (docs/semantics.md, "Lost writes"), or the published file is complete.
--control: there is no unlock.
"""

import ctypes
import fcntl
import mmap
import os
import sys
import time

from devcluster import DevCluster, PromiseBroken, run_script
from polling import wait_until
from tenant_mounts import get_errno

CONTENT = b"x" * 4000
LIBC = ctypes.CDLL(None)
LIBC.mmap.restype = ctypes.c_void_p
LIBC.mmap.argtypes = [ctypes.c_void_p, ctypes.c_size_t, ctypes.c_int, ctypes.c_int, ctypes.c_int, ctypes.c_long]


def check(is_control: bool) -> None:
    fault, recovery = ("pause", "resume") if "--pause" in sys.argv else ("partition", "heal")
    with DevCluster("--shards", "4") as cluster:
        (staging := cluster.west / "staging").mkdir()
        descriptor = os.open(staging / "file", os.O_RDWR | os.O_CREAT)
        os.ftruncate(descriptor, len(CONTENT))
        # mmap.mmap would keep a duplicate of the descriptor, whose close flushes.
        address = LIBC.mmap(None, len(CONTENT), mmap.PROT_READ | mmap.PROT_WRITE, mmap.MAP_SHARED, descriptor, 0)
        ctypes.memset(address, CONTENT[0], 2000)
        with open(cluster.west / "lock", "w") as lock:
            if not is_control:
                fcntl.flock(lock, fcntl.LOCK_EX)
                fcntl.flock(lock, fcntl.LOCK_UN)
        time.sleep(0.5)  # The asynchronous release of the lock file must not write back the later stores.
        ctypes.memset(address + 2000, CONTENT[0], 2000)
        cluster.inject_fault(fault, "west-0")
        time.sleep(12)
        cluster.inject_fault(recovery, "west-0")
        LIBC.munmap(ctypes.c_void_p(address), len(CONTENT))
        close_errno = get_errno(lambda: os.close(descriptor))
        wait_until(lambda: cluster.run_command("mktemp", "-p", cluster.west, check=False).returncode == 0, "west has a session")
        time.sleep(1)  # The release of the descriptor is asynchronous.
        if "--fsync" in sys.argv:
            call, directory, call_errno = "fsync", "staging", get_errno(lambda: os.fsync(os.open(staging / "file", os.O_WRONLY)))
        else:
            call, directory, call_errno = "rename", "published", get_errno(lambda: staging.rename(cluster.west / "published"))
        print(f"errno of close: {close_errno}; of {call}: {call_errno}")
        if close_errno == 0:
            raise RuntimeError("close succeeded: the stores were written back before the fault")
        if call_errno == 0 and (content := (cluster.east / directory / "file").read_bytes()) != CONTENT:
            raise PromiseBroken(f"EIO from {call}, or a complete file", f"success, and a file with {content.count(b'x')} of {len(CONTENT)} bytes")


run_script(check)
