"""Trigger: one mount appends 5,000-byte records and follows the file, and another mount truncates it every second or so.
No read overlaps a truncation, and no fault is injected. --control omits the truncations.
Expected: a read that does not fill its buffer ends at the end of a record.
Actual: it ends inside a record, at a page boundary, so the follower gets a torn record.
"""

import os
import random
import threading
import time

from devcluster import DevCluster, PromiseBroken, run_script

RECORD_SIZE = 5000
BUFFER_SIZE = 26 * RECORD_SIZE
DURATION_SECONDS = 120


def check_follower(is_control: bool) -> None:
    with DevCluster("--shards", "4") as cluster:
        deadline = time.monotonic() + DURATION_SECONDS
        failures: list[str] = []

        def is_running() -> bool:
            return not failures and time.monotonic() < deadline

        def append_records(name: str) -> None:
            descriptor = os.open(cluster.europe / name, os.O_WRONLY | os.O_APPEND)
            while is_running():
                os.write(descriptor, bytes([random.randrange(1, 256)]) * RECORD_SIZE)
                time.sleep(random.uniform(0, 0.06))
            os.close(descriptor)

        def follow_file(name: str) -> None:
            """Truncates in the reading thread, so that no read can overlap a truncation."""
            descriptor = os.open(cluster.europe / name, os.O_RDONLY)
            while is_running():
                offset, truncation_time = 0, time.monotonic()
                while is_running() and time.monotonic() < truncation_time + 1:
                    data = os.pread(descriptor, BUFFER_SIZE, offset)
                    if len(data) % RECORD_SIZE or 0 in data:
                        failures.append(f"{len(data)} bytes at offset {offset}, of which {data.count(0)} are zeros")
                    offset += len(data)
                    time.sleep(random.uniform(0, 0.02))
                if not is_control:
                    os.truncate(cluster.east / name, 0)
            os.close(descriptor)

        threads = []
        for index in range(6):
            name = f"log-{index}"
            (cluster.east / name).touch()
            threads += [threading.Thread(target=target, args=[name]) for target in (follow_file, append_records)]
        for thread in threads:
            thread.start()
            # A descriptor that is opened before the first append reads through the page cache.
            time.sleep(0.4)
        for thread in threads:
            thread.join()
        if failures:
            raise PromiseBroken(f"whole records of {RECORD_SIZE} bytes", failures[0])


run_script(check_follower)
