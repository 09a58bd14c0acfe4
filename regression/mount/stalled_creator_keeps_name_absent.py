"""A mount misses a directory that another region has seen, because its creator waited for a processor for seconds.

Trigger: a thread with SCHED_IDLE on west calls mkdir. It shares one processor with 8 busy processes,
so it starts the timeout of its lookup's ENOENT late, and then processes the reply to the mkdir late.
Expected: once east finds the directory, so does west (promise 6). Actual: west has forgotten that timeout, and gets ENOENT for up to 1 s.
--control starts no busy process.
"""

import os
import subprocess
import sys
import time

from devcluster import DevCluster, PromiseBroken, run_script
from polling import wait_until

ROUND_COUNT, BUSY_PROCESS_COUNT = 3, 8
# The processor time before the call delays the wakeup after its lookup.
CREATOR_SOURCE = """
import os, sys, time
directory = os.open(sys.argv[1], os.O_PATH)
print(flush=True)
sys.stdin.read()
os.sched_setscheduler(0, os.SCHED_IDLE, os.sched_param(0))
end_time = time.thread_time() + 0.001
while time.thread_time() < end_time:
    pass
os.mkdir("new", dir_fd=directory)
"""
BUSY_SOURCE = """
import time
deadline = time.monotonic() + 12
print(flush=True)
while time.monotonic() < deadline:
    pass
"""


def is_absent_after_creation(cluster: DevCluster, directory: str, busy_process_count: int) -> bool:
    prefix = ["taskset", "-c", str(max(os.sched_getaffinity(0))), sys.executable, "-c"]
    creator = subprocess.Popen([*prefix, CREATOR_SOURCE, cluster.west / directory], stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    creator.stdout.readline()
    busy_processes = [subprocess.Popen([*prefix, BUSY_SOURCE], stdout=subprocess.PIPE) for _ in range(busy_process_count)]
    try:
        for process in busy_processes:
            process.stdout.readline()
        os.listdir(cluster.west / directory)
        creator.stdin.close()
        wait_until((cluster.east / directory / "new").exists, "the directory", interval=0.005)
        return not (cluster.west / directory / "new").exists()
    finally:
        for process in busy_processes:
            process.kill()
            process.wait()
        creator.wait()


def check(is_control: bool) -> None:
    with DevCluster("--shards", "2") as cluster:
        for index in range(ROUND_COUNT):
            (cluster.east / str(index)).mkdir()
        # Only a quiet directory is leased.
        time.sleep(5)
        for index in range(ROUND_COUNT):
            if is_absent_after_creation(cluster, str(index), 0 if is_control else BUSY_PROCESS_COUNT):
                raise PromiseBroken("the directory", f"ENOENT in round {index}")


run_script(check)
