"""Over 8,192 concurrent unlocks deadlock a mount on which any process has a dirty shared mapping.

Trigger: 9,000 threads on east each unlock a file of their own while the daemon is paused for a moment. Another process has stored into a shared mapping.
Expected: requests past the limit queue in the kernel, and all unlocks return.
Actual: all workers wait for the write-back of the mapping, so none reads its requests.
--control uses 7,000 threads.
"""

import fcntl
import mmap
import multiprocessing
import os
import signal
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from devcluster import DevCluster, PromiseBroken, run_script
from polling import poll_until, wait_until

THREADS_PER_PROCESS, PROCESS_COUNT, CONTROL_PROCESS_COUNT = 500, 18, 14
TIMEOUT_SECONDS = int(sys.argv[sys.argv.index("--timeout") + 1]) if "--timeout" in sys.argv else 25


def store_into_mapping(path: Path, barrier) -> None:
    mapping = mmap.mmap(os.open(path, os.O_RDWR), 4096)
    mapping[:6] = b"stored"
    barrier.wait()
    signal.pause()


def lock_and_unlock(paths: list[Path], barrier, start_signal, started_counts, finished_counts, index: int) -> None:
    def lock_file(path: Path) -> int:
        descriptor = os.open(path, os.O_RDONLY)
        fcntl.flock(descriptor, fcntl.LOCK_EX)
        return descriptor

    def unlock_file(descriptor: int) -> None:
        is_started.wait()
        started_counts[index] += 1
        fcntl.flock(descriptor, fcntl.LOCK_UN)

    is_started = threading.Event()
    threading.stack_size(128 << 10)
    with ThreadPoolExecutor(len(paths)) as executor:
        descriptors = list(executor.map(lock_file, paths))
        results = executor.map(unlock_file, descriptors)
        barrier.wait()
        start_signal.wait()
        is_started.set()
        list(results)
    finished_counts[index] = len(paths)
    signal.pause()


def check(is_control: bool) -> None:
    process_count = CONTROL_PROCESS_COUNT if is_control else PROCESS_COUNT
    thread_count = process_count * THREADS_PER_PROCESS
    with DevCluster("--shards", "2", "--rtt", "east-west=2ms,east-europe=2ms,west-europe=2ms") as cluster:
        cluster.run_kivo("populate", "--region", "east", "--files", thread_count, "/locks")
        paths = [Path(directory, name) for directory, _, names in os.walk(cluster.east / "locks") for name in names][:thread_count]
        (cluster.east / "mapped").write_bytes(bytes(4096))
        barrier, mapper_barrier, start_signal = multiprocessing.Barrier(process_count + 1), multiprocessing.Barrier(2), multiprocessing.Event()
        started_counts, finished_counts = (multiprocessing.RawArray("i", process_count) for _ in range(2))
        processes = [
            multiprocessing.Process(target=lock_and_unlock, args=(paths[index::process_count], barrier, start_signal, started_counts, finished_counts, index))
            for index in range(process_count)
        ]
        mapper = multiprocessing.Process(target=store_into_mapping, args=(cluster.east / "mapped", mapper_barrier))
        try:
            for process in processes:
                process.start()
            barrier.wait(120)
            mapper.start()
            mapper_barrier.wait(30)
            daemon_pid = cluster.get_daemon_pid("east-0")
            os.kill(daemon_pid, signal.SIGSTOP)
            start_time = time.monotonic()
            start_signal.set()
            wait_until(lambda: sum(started_counts) >= thread_count - 100, "the threads have begun to unlock", interval=0.01)
            os.kill(daemon_pid, signal.SIGCONT)
            print(f"the daemon was paused for {time.monotonic() - start_time:.1f} s")
            is_finished = poll_until(lambda: sum(finished_counts) == thread_count, TIMEOUT_SECONDS)
            print(f"{sum(finished_counts)} of {thread_count} unlocks have returned after {time.monotonic() - start_time:.1f} s")
            if not is_finished:
                probes = {"mkdir on east": ["mkdir", cluster.east / "new"], "flock on west": ["flock", cluster.west / paths[0].relative_to(cluster.east), "true"]}
                probes = {name: subprocess.Popen(arguments) for name, arguments in probes.items()}
                time.sleep(5)
                blocked_names = [name for name, probe in probes.items() if probe.poll() is None]
                cluster.inject_fault("kill", "east-0")
                raise PromiseBroken("that all unlocks return", f"unlocks blocked for {TIMEOUT_SECONDS} s, and also {blocked_names}")
        finally:
            for process in [mapper, *processes]:
                if process.pid:
                    process.kill()


run_script(check)
