"""A call that takes the inode's lock right after a SETATTR deadlocks with another mount's access to the file.

Trigger: east has a file open O_RDWR, and calls fchmod and then fsetxattr, while west appends to it. No fault.
Expected: every call returns within 30 s. Actual: both mounts wait forever. The SETATTR's write lease is released only after
the supervisor has had the inode's lock; the next call holds that lock and queues behind west's request for the lease.
--rename and --unlink replace the fsetxattr, and --stat replaces the append. --control opens the file O_WRONLY.
"""

import contextlib
import os
import sys
import threading
import time

from devcluster import DevCluster, PromiseBroken, run_script

DURATION = 15
CALL_TIMEOUT = 30
FILE_COUNT = 8


def check(is_control: bool) -> None:
    with DevCluster("--shards", "4") as cluster:
        deadline = time.monotonic() + DURATION
        errors = []

        def change_file(name: str) -> None:
            path = cluster.east / name
            descriptor = os.open(path, os.O_CREAT | (os.O_WRONLY if is_control else os.O_RDWR))
            try:
                os.write(descriptor, b"east")
                os.fchmod(descriptor, 0o644)
                if "--rename" in sys.argv:
                    os.rename(path, f"{path}.1")
                elif "--unlink" in sys.argv:
                    os.unlink(path)
                else:
                    os.setxattr(descriptor, "user.tag", b"1")
            finally:
                os.close(descriptor)

        def access_file(name: str) -> None:
            if "--stat" in sys.argv:
                with contextlib.suppress(FileNotFoundError):
                    os.stat(cluster.west / name)
            else:
                with open(cluster.west / name, "ab") as log:
                    log.write(b"west")
            time.sleep(0.01)

        def repeat_call(call, name: str) -> None:
            try:
                while time.monotonic() < deadline:
                    call(name)
            except OSError as error:
                errors.append(error)

        threads = []
        for index in range(FILE_COUNT):
            (cluster.east / str(index)).mkdir()
            threads += [threading.Thread(target=repeat_call, args=[call, f"{index}/log"], daemon=True) for call in (change_file, access_file)]
        for thread in threads:
            thread.start()
        for thread in threads:
            thread.join(max(0, deadline + CALL_TIMEOUT - time.monotonic()))
        if blocked_count := sum(thread.is_alive() for thread in threads):
            raise PromiseBroken(f"every call to return within {CALL_TIMEOUT} s", f"{blocked_count} of {len(threads)} threads blocked")
        if errors:
            raise errors[0]


run_script(check)
