"""Large appends beside a reader of a mapping keep a recalled write lease from another mount.

Trigger: in east one process appends records of 1,000 segments, and another reads a mapping of an O_RDWR descriptor. No fault.
Expected: west's append returns within 30 s. Actual: each new pin joins the recalled lease before the last one ends.
--fchmod and --ftruncate make that call instead of appending. --control appends each record from one buffer.
"""

import mmap
import multiprocessing
import os
import sys
import time

from devcluster import DevCluster, PromiseBroken, run_script

DURATION = 40
CALL_TIMEOUT = 30


def check(is_control: bool) -> None:
    with DevCluster("--shards", "4") as cluster:
        path, deadline = cluster.east / "log", time.monotonic() + DURATION
        path.write_bytes(bytes(4096))

        def append_records() -> None:
            log = os.open(path, os.O_WRONLY | os.O_APPEND)
            while time.monotonic() < deadline:
                if "--fchmod" in sys.argv:
                    os.fchmod(log, 0o644)
                elif "--ftruncate" in sys.argv:
                    os.ftruncate(log, 8192)
                    os.ftruncate(log, 4096)
                else:
                    os.writev(log, [b"e" * 1000] if is_control else [b"e"] * 1000)

        def read_header() -> None:
            mapping = mmap.mmap(os.open(path, os.O_RDWR), 4096)
            while time.monotonic() < deadline and mapping[0] == 0:
                time.sleep(0.001)

        processes = [multiprocessing.Process(target=target) for target in (append_records, read_header)]
        for process in processes:
            process.start()
        durations = []
        while time.monotonic() < deadline:
            time.sleep(1)
            start_time = time.monotonic()
            with open(cluster.west / "log", "ab") as log:
                log.write(b"west")
            durations.append(round(time.monotonic() - start_time, 1))
        for process in processes:
            process.join()
        print("seconds for each of west's appends:", durations)
        if max(durations) > CALL_TIMEOUT:
            raise PromiseBroken(f"west's append to return within {CALL_TIMEOUT} s", f"{max(durations)} s")


run_script(check)
