"""Processes that keep many files open with O_WRONLY."""

import contextlib
import multiprocessing
import os
import signal
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from devcluster import DevCluster

FILES_PER_PROCESS = 15_000


def hold_files(paths: list[Path], barrier, start_signal) -> None:
    with ThreadPoolExecutor(100) as executor:
        descriptors = list(executor.map(lambda path: os.open(path, os.O_WRONLY), paths))
        barrier.wait()
        start_signal.wait()
        for descriptor in descriptors:
            executor.submit(os.pwrite, descriptor, b"new", 0)
    signal.pause()


@contextlib.contextmanager
def open_writers(cluster: DevCluster, file_count: int) -> Iterator:
    """Opens file_count new files on west. Yields an event that starts one write to each."""
    cluster.run_kivo("populate", "--region", "west", "--files", file_count, "/data")
    paths = [Path(directory, name) for directory, _, names in os.walk(cluster.west / "data") for name in names]
    process_count = file_count // FILES_PER_PROCESS + 1
    barrier, start_signal = multiprocessing.Barrier(process_count + 1), multiprocessing.Event()
    processes = [multiprocessing.Process(target=hold_files, args=(paths[index::process_count], barrier, start_signal)) for index in range(process_count)]
    for process in processes:
        process.start()
    try:
        barrier.wait(200)
        yield start_signal
    finally:
        for process in processes:
            process.kill()
