"""sendfile fails with EINTR although no signal was sent.

Trigger: west truncates a file that east has open. East calls sendfile while its fallocate waits 3 s for a paused mount's
write lease. Expected: the 100 remaining bytes. Actual: EINTR after 1 to 2 s, because the kernel accepts no lower size
during fallocate, and the daemon stops trying. --control omits the truncation.
"""

import contextlib
import ctypes
import os
import threading
import time

from devcluster import DevCluster, PromiseBroken, run_script

# os.sendfile would repeat the call after EINTR.
libc = ctypes.CDLL(None, use_errno=True)
libc.sendfile.argtypes = [ctypes.c_int, ctypes.c_int, ctypes.c_void_p, ctypes.c_size_t]


def check(is_control: bool) -> None:
    with DevCluster("--shards", "4") as cluster:
        (cluster.east / "log").write_bytes(b"r" * (100 if is_control else 3000))
        time.sleep(2)
        reader, allocator = os.open(cluster.east / "log", os.O_RDONLY), os.open(cluster.east / "log", os.O_WRONLY)
        if not is_control:
            os.truncate(cluster.west / "log", 100)
        holder = os.open(cluster.europe / "log", os.O_WRONLY)
        os.write(holder, b"r")
        cluster.inject_fault("pause", "europe-0")
        allocation = threading.Thread(target=os.posix_fallocate, args=[allocator, 0, 50])
        allocation.start()
        time.sleep(0.05)
        size, error_number = libc.sendfile(os.pipe()[1], reader, None, 4096), ctypes.get_errno()
        allocation.join()
        cluster.inject_fault("resume", "europe-0")
        for descriptor in (reader, allocator, holder):
            with contextlib.suppress(OSError):
                os.close(descriptor)
        if size != 100:
            raise PromiseBroken("100 bytes", os.strerror(error_number) if size < 0 else f"{size} bytes")


run_script(check)
