"""A store to the mapped header of a log zeroes another mount's saved record, if the storing mount also truncates the log.

Trigger: east stores a counter in the first 8 bytes through a shared mapping, and another process on east truncates the log
to its header every 0.2 s. West appends records with fsync. There is no fault. Expected: only records follow the header.
Actual: a saved record becomes zeros in every region, and no call fails. With --control east writes the counter with pwrite.
"""

import ctypes
import mmap
import multiprocessing
import os
import random
import time
from multiprocessing.queues import SimpleQueue
from pathlib import Path

from devcluster import DevCluster, PromiseBroken, run_script
from polling import poll_until

DURATION = 40
FILE_COUNT = 4
HEADER = b"H" * 64
RECORD = b"r" * 99 + b"\n"
MS_SYNC = 4


def update_header(path: Path, is_control: bool) -> None:
    # The mmap module would call fstat, which refreshes the kernel's size.
    libc = ctypes.CDLL(None)
    libc.mmap.restype = ctypes.c_void_p
    descriptor = os.open(path, os.O_RDWR)
    address = ctypes.c_void_p(libc.mmap(None, len(HEADER), mmap.PROT_READ | mmap.PROT_WRITE, mmap.MAP_SHARED, descriptor, 0))
    for counter in range(10**8):
        if is_control:
            os.pwrite(descriptor, b"%08d" % counter, 0)
        else:
            ctypes.memmove(address, b"%08d" % counter, 8)
        if random.random() < 0.3 and libc.msync(address, len(HEADER), MS_SYNC) != 0:
            raise RuntimeError("msync failed")
        time.sleep(random.uniform(0, 0.01))


def append_records(path: Path) -> None:
    descriptor = os.open(path, os.O_WRONLY | os.O_APPEND)
    while True:
        os.write(descriptor, RECORD)
        os.fsync(descriptor)
        time.sleep(random.uniform(0, 0.02))


def truncate_log(path: Path, reader_path: Path, failures: SimpleQueue) -> None:
    descriptor = os.open(path, os.O_WRONLY)
    while True:
        time.sleep(0.2)
        # This process alone truncates, so the read overlaps no truncation.
        if 0 in (content := reader_path.read_bytes()):
            failures.put(f"{content.count(0)} zeros at offset {content.index(0)} of {len(content)} bytes")
        os.ftruncate(descriptor, len(HEADER))
        os.fsync(descriptor)


def check(is_control: bool) -> None:
    with DevCluster("--shards", "4", "--rtt", "east-west=2ms,east-europe=4ms,west-europe=4ms") as cluster:
        failures, processes = multiprocessing.SimpleQueue(), []
        for name in (f"log-{index}" for index in range(FILE_COUNT)):
            (cluster.west / name).write_bytes(HEADER)
            processes += [
                multiprocessing.Process(target=update_header, args=(cluster.east / name, is_control)),
                multiprocessing.Process(target=append_records, args=(cluster.west / name,)),
                multiprocessing.Process(target=truncate_log, args=(cluster.east / name, cluster.europe / name, failures)),
            ]
        for process in processes:
            process.start()
        try:
            start_time = time.monotonic()
            poll_until(lambda: not failures.empty(), DURATION, interval=0.2)
            if not failures.empty():
                raise PromiseBroken("the saved records", f"{failures.get()}, {time.monotonic() - start_time:.0f} s into the run")
            if not all(process.is_alive() for process in processes):
                raise RuntimeError("a worker process failed")
        finally:
            for process in processes:
                process.kill()
            for process in processes:
                process.join()


run_script(check)
