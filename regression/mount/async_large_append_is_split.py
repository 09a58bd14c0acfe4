"""Another mount's append lands inside an asynchronous append of over 256 pages, which promise 7 excludes.

Trigger: east appends records of 2 MiB with AIO, or with --io-uring, while west appends too. Expected: whole records.
Actual: torn ones, because fuse_direct_io marks no request as the last of its call. --control appends 1,020 KiB.
"""

import os
import threading
from concurrent.futures import ThreadPoolExecutor

from asynchronous_io import create_queue
from devcluster import DevCluster, PromiseBroken, run_script

RECORD_COUNT = 10


def check(is_control: bool) -> None:
    with DevCluster("--shards", "4") as cluster, ThreadPoolExecutor() as executor:
        flags, finished = os.O_WRONLY | os.O_CREAT | os.O_APPEND | os.O_DSYNC, threading.Event()
        log, other_log = (os.open(root / "log", flags) for root in (cluster.east, cluster.west))
        queue, record = create_queue(), bytearray(b"<".ljust((1020 << 10 if is_control else 2 << 20) - 1, b"e") + b">")

        def append_bytes() -> None:
            while not finished.is_set():
                os.write(other_log, b"w")

        appends = executor.submit(append_bytes)
        try:
            for _ in range(RECORD_COUNT):
                assert queue.run_request(queue.WRITE, log, record, 0) == len(record)
        finally:
            finished.set()
        appends.result()
        os.close(log)
        os.close(other_log)
        if (whole_count := (cluster.europe / "log").read_bytes().count(record)) != RECORD_COUNT:
            raise PromiseBroken(f"{RECORD_COUNT} whole records", str(whole_count))


run_script(check)
