"""sendfile returns zeros that a growing log never had, while another process opens the log with O_RDWR and closes it.

Trigger: west appends records, followers on east copy the end of the log with sendfile, and another process on east keeps
opening it with O_RDWR and closing it, without any I/O. There is no fault and no truncation. Expected: only records.
Actual: zeros in place of the latest records, because the first fill under a mapping's write lease raises the kernel's size
without dropping the padded last page. With --control that process opens the log with O_RDONLY.
"""

import multiprocessing
import os
import random
import time
from collections.abc import Callable
from multiprocessing.queues import SimpleQueue
from pathlib import Path

from devcluster import DevCluster, PromiseBroken, run_script
from page_reads import send_file
from polling import poll_until

DURATION = 70
FILE_COUNT = 6
FOLLOWER_COUNT = 4
OPENER_COUNT = 2
RECORD = b"r" * 99 + b"\n"


def append_records(path: Path, _: SimpleQueue) -> None:
    descriptor = os.open(path, os.O_WRONLY | os.O_APPEND)
    while True:
        os.write(descriptor, RECORD)
        os.fsync(descriptor)
        time.sleep(random.uniform(0, 0.01))


def reopen_file(path: Path, _: SimpleQueue, flags: int) -> None:
    while True:
        descriptor = os.open(path, flags)
        time.sleep(random.uniform(0, random.choice([0.001, 0.02])))
        os.close(descriptor)
        time.sleep(random.uniform(0, 0.03))


def follow_file(path: Path, failures: SimpleQueue) -> None:
    end = 0
    while True:
        descriptor = os.open(path, os.O_RDONLY)
        for _ in range(random.choice([1, 3, 50])):
            offset = max(end - 3000, 0)
            data = send_file(descriptor, offset, 1 << 20)
            if 0 in data:
                failures.put(f"{data.count(0)} zeros at offset {offset + data.index(0)} of {path.name}")
            end = offset + len(data)
            time.sleep(random.uniform(0, random.choice([0.001, 0.02])))
        os.close(descriptor)


def check(is_control: bool) -> None:
    with DevCluster("--shards", "4", "--rtt", "east-west=2ms,east-europe=4ms,west-europe=4ms") as cluster:
        failures, processes = multiprocessing.SimpleQueue(), []

        def start_process(target: Callable[..., None], path: Path, *arguments: int) -> None:
            processes.append(multiprocessing.Process(target=target, args=(path, failures, *arguments)))
            processes[-1].start()

        try:
            for name in (f"log-{index}" for index in range(FILE_COUNT)):
                (cluster.west / name).write_bytes(RECORD)
                start_process(append_records, cluster.west / name)
                for _ in range(FOLLOWER_COUNT):
                    start_process(follow_file, cluster.east / name)
                for _ in range(OPENER_COUNT):
                    start_process(reopen_file, cluster.east / name, os.O_RDONLY if is_control else os.O_RDWR)
            start_time = time.monotonic()
            poll_until(lambda: not failures.empty(), DURATION, interval=0.2)
            if not failures.empty():
                raise PromiseBroken("only records", f"{failures.get()} after {time.monotonic() - start_time:.0f} s")
            if not all(process.is_alive() for process in processes):
                raise RuntimeError("a worker process failed")
        finally:
            for process in processes:
                process.kill()
            for process in processes:
                process.join()


run_script(check)
