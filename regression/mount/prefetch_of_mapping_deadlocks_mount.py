"""A program that prefetches pages of a dirty shared mapping deadlocks its mount when another mount writes that file.

Trigger: no fault. One thread on east stores into a shared mapping with MADV_RANDOM, and calls madvise(MADV_WILLNEED) for 4,000 other pages
before it reads them. West writes another page of the file.
Expected: all calls return, and msync saves the stores.
Actual: 1,024 read-ahead requests fill the kernel's background queue, and wait for the next write lease. The eviction of the current lease
waits for a write-back, which needs that queue.
--control prefetches 500 pages at a time. --timeout SECONDS waits longer.
"""

import subprocess
import sys
import time

from devcluster import DevCluster, PromiseBroken, run_script
from polling import poll_until

PREFETCH_COUNT, CONTROL_PREFETCH_COUNT = 4000, 500
FILE_SIZE = 4 << 30
TIMEOUT_SECONDS = int(sys.argv[sys.argv.index("--timeout") + 1]) if "--timeout" in sys.argv else 120

MAPPER_SOURCE = """
import mmap, os, random, sys, time
mapping = mmap.mmap(os.open(sys.argv[1], os.O_RDWR), 0)
mapping.madvise(mmap.MADV_RANDOM)
print(flush=True)
deadline = time.monotonic() + 5
while time.monotonic() < deadline:
    for page in range(1000):
        mapping[page * 4096 : page * 4096 + 6] = b"stored"
    pages = random.sample(range(4096, len(mapping) // 4096), int(sys.argv[2]))
    for page in pages:
        mapping.madvise(mmap.MADV_WILLNEED, page * 4096, 4096)
    sum(mapping[page * 4096] for page in pages)
mapping.flush()
"""
WRITER_SOURCE = """
import os, sys, time
for _ in range(10):
    with open(sys.argv[1], "r+b") as file:
        os.pwrite(file.fileno(), b"written", 8 << 20)
    time.sleep(0.3)
"""


def start_program(source: str, *arguments: object) -> subprocess.Popen:
    return subprocess.Popen([sys.executable, "-c", source, *map(str, arguments)], stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0)


def check(is_control: bool) -> None:
    with DevCluster("--shards", "2", "--rtt", "east-west=2ms,east-europe=2ms,west-europe=2ms") as cluster:
        with open(cluster.east / "mapped", "wb") as file:
            file.truncate(FILE_SIZE)
        mapper = start_program(MAPPER_SOURCE, cluster.east / "mapped", CONTROL_PREFETCH_COUNT if is_control else PREFETCH_COUNT)
        assert mapper.stdout.readline()
        writer = start_program(WRITER_SOURCE, cluster.west / "mapped")
        start_time = time.monotonic()
        processes = {"the mapper on east": mapper, "the writer on west": writer}
        poll_until(lambda: all(process.poll() is not None for process in processes.values()), TIMEOUT_SECONDS)
        statuses = {name: process.poll() for name, process in processes.items()}
        print(f"exit statuses after {time.monotonic() - start_time:.1f} s: {statuses}")
        if any(status != 0 for status in statuses.values()):
            for process in processes.values():
                process.kill()
            cluster.inject_fault("kill", "east-0")
            raise PromiseBroken("that both programs exit with status 0", f"{statuses} after {TIMEOUT_SECONDS} s")


run_script(check)
