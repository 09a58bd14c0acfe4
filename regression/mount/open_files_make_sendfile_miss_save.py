"""With more open files than a shard's lease tables hold, sendfile misses saves, and the idle daemon keeps sending requests.

Trigger: west keeps 70,000 files of one shard open for reading, which exceeds the limits of a client and of a region. East appends to 100 of them.
Expected: sendfile returns each record as soon as its close has returned, and west's idle daemon sends almost no requests.
Actual: each renewed lease evicts another, and the mount acknowledges recalls without a new lease. So a save recalls nothing.
--control opens 2,000 files.
"""

import multiprocessing
import os
import random
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from devcluster import DevCluster, PromiseBroken, run_script

FILE_COUNT, CONTROL_FILE_COUNT = 70_000, 2_000
PROCESS_COUNT, THREADS_PER_PROCESS = 8, 200
CHECKED_FILE_COUNT = 100
IDLE_SECONDS, MAX_IDLE_REQUEST_COUNT = 2, 100
REQUESTS = "kivo_client_metadata_requests_total"
RECORD = b"appended record\n"


def hold_files(paths: list[Path], barrier) -> None:
    with ThreadPoolExecutor(THREADS_PER_PROCESS) as executor:
        list(executor.map(lambda path: os.open(path, os.O_RDONLY), paths))
    barrier.wait()
    signal.pause()


def read_with_sendfile(descriptor: int) -> bytes:
    with open(os.memfd_create("output"), "rb") as output:
        return os.pread(output.fileno(), os.sendfile(output.fileno(), descriptor, 0, 4096), 0)


def check(is_control: bool) -> None:
    with DevCluster("--shards", "1") as cluster:
        cluster.run_kivo("populate", "--region", "east", "--files", CONTROL_FILE_COUNT if is_control else FILE_COUNT, "/data")
        names = [Path(directory, name).relative_to(cluster.east) for directory, _, names in os.walk(cluster.east / "data") for name in names]
        random.shuffle(names)
        checked_names, paths = names[:CHECKED_FILE_COUNT], [cluster.west / name for name in sorted(names[CHECKED_FILE_COUNT:])]
        barrier = multiprocessing.Barrier(PROCESS_COUNT + 1)
        processes = [multiprocessing.Process(target=hold_files, args=(paths[index::PROCESS_COUNT], barrier)) for index in range(PROCESS_COUNT)]

        def misses_save(name: Path, descriptor: int) -> bool:
            with open(cluster.east / name, "ab") as file:
                file.write(RECORD)
            return not read_with_sendfile(descriptor).endswith(RECORD)

        def is_idle() -> bool:
            start_count = cluster.sum_metric("west-0", REQUESTS)
            time.sleep(IDLE_SECONDS)
            return cluster.sum_metric("west-0", REQUESTS) - start_count <= MAX_IDLE_REQUEST_COUNT

        try:
            for process in processes:
                process.start()
            descriptors = [os.open(cluster.west / name, os.O_RDONLY) for name in checked_names]
            barrier.wait(180)
            was_idle = any(is_idle() for _ in range(15))
            with ThreadPoolExecutor(20) as executor:
                miss_count = sum(executor.map(misses_save, checked_names, descriptors))
        finally:
            for process in processes:
                process.kill()
        if miss_count or not was_idle:
            raise PromiseBroken(
                "every saved record, and an idle daemon",
                f"{miss_count} of {CHECKED_FILE_COUNT} calls of sendfile without the record, and {'an idle' if was_idle else 'a busy'} daemon",
            )


run_script(check)
