"""link deadlocks with another mount's append, and blocks its directory.

Trigger: east has a file open O_RDWR, writes to it and links it. West appends to it. No fault and no mapping.
Expected: every call returns within 30 s. Actual: LINK pins the write lease, and its operation then queues behind
west's request for that lease. --control opens the file O_WRONLY.
"""

import os
import random
import threading
import time

from devcluster import DevCluster, PromiseBroken, run_script

DURATION = 15
CALL_TIMEOUT = 30
FILE_COUNT = 16


def check(is_control: bool) -> None:
    with DevCluster("--shards", "4") as cluster:
        errors = []

        def write_and_link(descriptor: int, name: str) -> None:
            os.pwrite(descriptor, b"east", 0)
            os.link(cluster.east / name / "log", cluster.east / name / "link")
            os.unlink(cluster.east / name / "link")

        def append_record(_: int, name: str) -> None:
            with open(cluster.west / name / "log", "ab") as log:
                log.write(b"west")

        def repeat_call(call, descriptor: int, name: str) -> None:
            try:
                while time.monotonic() < deadline:
                    call(descriptor, name)
                    time.sleep(random.uniform(0, 0.3))
            except OSError as error:
                errors.append(error)

        threads = []
        for name in map(str, range(FILE_COUNT)):
            (cluster.east / name).mkdir()
            descriptor = os.open(cluster.east / name / "log", os.O_CREAT | (os.O_WRONLY if is_control else os.O_RDWR))
            threads += [threading.Thread(target=repeat_call, args=[call, descriptor, name], daemon=True) for call in (write_and_link, append_record)]
        deadline = time.monotonic() + DURATION
        for thread in threads:
            thread.start()
        for thread in threads:
            thread.join(max(0, deadline + CALL_TIMEOUT - time.monotonic()))
        if blocked_count := sum(thread.is_alive() for thread in threads):
            raise PromiseBroken(f"every call to return within {CALL_TIMEOUT} s", f"{blocked_count} of {len(threads)} threads blocked")
        if errors:
            raise errors[0]


run_script(check)
