"""fallocate and sendfile on one mount deadlock with another mount's rewrite of the file.

Trigger: east has a file open O_RDWR, and its threads call sendfile and fallocate. West rewrites it with O_TRUNC. No fault.
Expected: every call returns within 30 s. Actual: the fill keeps the recalled write lease while it waits for the
fallocate to end, and the fallocate waits for the next lease. --control calls pwrite instead of fallocate.
"""

import os
import random
import threading
import time

from devcluster import DevCluster, PromiseBroken, run_script

DURATION = 60
CALL_TIMEOUT = 30
FILE_COUNT = 48


def check(is_control: bool) -> None:
    with DevCluster("--shards", "4", "--rtt", "east-west=4ms,east-europe=6ms,west-europe=6ms") as cluster:
        deadline = time.monotonic() + DURATION
        sink = os.open(os.devnull, os.O_WRONLY)
        errors = []

        def send_file(descriptor: int, _: str) -> None:
            os.sendfile(sink, descriptor, 0, 30_000)

        def extend_file(descriptor: int, _: str) -> None:
            if is_control:
                os.pwrite(descriptor, b"e", random.randrange(30_000))
            else:
                os.posix_fallocate(descriptor, 0, random.randrange(1, 30_000))

        def rewrite_file(_: int, name: str) -> None:
            (cluster.west / name).write_bytes(b"w" * 9000)

        def repeat_call(call, descriptor: int, name: str) -> None:
            try:
                while time.monotonic() < deadline:
                    call(descriptor, name)
                    time.sleep(random.uniform(0, 0.03))
            except OSError as error:
                errors.append(error)

        threads = []
        for name in map(str, range(FILE_COUNT)):
            descriptor = os.open(cluster.east / name, os.O_CREAT | os.O_RDWR)
            for call in send_file, extend_file, rewrite_file:
                threads.append(threading.Thread(target=repeat_call, args=[call, descriptor, name], daemon=True))
        for thread in threads:
            thread.start()
        for thread in threads:
            thread.join(max(0, deadline + CALL_TIMEOUT - time.monotonic()))
        if blocked_count := sum(thread.is_alive() for thread in threads):
            raise PromiseBroken(f"every call to return within {CALL_TIMEOUT} s", f"{blocked_count} of {len(threads)} threads blocked")
        if errors:
            raise errors[0]


run_script(check)
