"""umount fails with EBUSY after the last process that used the mount has exited.

Trigger: a process maps a file, closes its descriptor, later unlocks another file, and exits. Expected: umount succeeds.
Actual: the supervisor's write-back descriptor is still open. --control takes no lock.
"""

import ctypes
import fcntl
import mmap
import os
import subprocess
import time

from devcluster import KIVO, DevCluster, PromiseBroken, run_script
from extra_mount import wait_until_mounted
from polling import poll_until

LIBC = ctypes.CDLL(None, use_errno=True)
LIBC.mmap.restype = ctypes.c_void_p
ROUND_COUNT = 12


def check(is_control: bool) -> None:
    with DevCluster("--shards", "4") as cluster:
        (cluster.east / "data").write_bytes(bytes(4096))
        failure_count = 0
        for index in range(ROUND_COUNT):
            mount, state_path = cluster.scratch / f"mount{index}", cluster.scratch / f"state{index}"
            mount.mkdir()
            arguments = [KIVO, "mount", "--config", cluster.directory / "clients" / "east" / "client.yaml", "--state-file", state_path, mount]
            process = subprocess.Popen(arguments, stderr=subprocess.DEVNULL)
            wait_until_mounted(process, state_path)
            if (child := os.fork()) == 0:
                file, lock = os.open(mount / "data", os.O_RDWR), os.open(mount / "lock", os.O_CREAT | os.O_WRONLY)
                address = LIBC.mmap(None, 4096, mmap.PROT_READ | mmap.PROT_WRITE, mmap.MAP_SHARED, file, 0)
                os.close(file)
                ctypes.string_at(address, 1)
                time.sleep(0.3)
                if not is_control:
                    fcntl.flock(lock, fcntl.LOCK_EX)
                    fcntl.flock(lock, fcntl.LOCK_UN)
                os._exit(0)
            os.waitpid(child, 0)
            if LIBC.umount2(bytes(mount), 0) != 0:
                failure_count += 1
                start_time = time.monotonic()
                poll_until(lambda: LIBC.umount2(bytes(mount), 0) == 0, timeout=5, interval=0.001)
                print(f"{os.strerror(ctypes.get_errno())} for {time.monotonic() - start_time:.3f} s")
            process.wait(30)
        if failure_count:
            raise PromiseBroken("umount to succeed", f"{failure_count} failures of {ROUND_COUNT}")


run_script(check)
