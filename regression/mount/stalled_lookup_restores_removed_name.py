"""A thread that waits for a processor for seconds starts the timeout of a name that another mount has removed meanwhile.

Trigger: a thread with SCHED_IDLE on west looks up a file. It shares one processor with 12 busy processes, so it has not processed
the reply after 2.8 s. East then unlinks the file, and the busy processes end.
Expected: once both calls have returned, west gets ENOENT (promise 6). Actual: west has forgotten that timeout, and finds the file for 1 s.
--control starts no busy process.
"""

import os
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from devcluster import DevCluster, PromiseBroken, run_script

ROUND_COUNT, BUSY_PROCESS_COUNT, STALL_TIME = 4, 12, 2.8
# The processor time before the call delays the wakeup after it.
CALLER_SOURCE = """
import os, sys, time
directory = os.open(sys.argv[1], os.O_PATH)
print(flush=True)
sys.stdin.read()
os.fstat(directory)
os.sched_setscheduler(0, os.SCHED_IDLE, os.sched_param(0))
end_time = time.thread_time() + 0.001
while time.thread_time() < end_time:
    pass
try:
    os.open("file", os.O_PATH, dir_fd=directory)
finally:
    os._exit(0)
"""
BUSY_SOURCE = """
import time
deadline = time.monotonic() + 20
print(flush=True)
while time.monotonic() < deadline:
    pass
"""


def is_present_after_removal(cluster: DevCluster, directory: str, busy_process_count: int) -> bool:
    prefix = ["taskset", "-c", str(max(os.sched_getaffinity(0))), sys.executable, "-c"]
    caller = subprocess.Popen([*prefix, CALLER_SOURCE, cluster.west / directory], stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    caller.stdout.readline()
    (cluster.west / directory / "file").lstat()
    # The kernel's timeout ends, and the mount keeps its lease.
    time.sleep(1.1)
    busy_processes = [subprocess.Popen([*prefix, BUSY_SOURCE], stdout=subprocess.PIPE) for _ in range(busy_process_count)]
    with ThreadPoolExecutor(1) as executor:
        try:
            for process in busy_processes:
                process.stdout.readline()
            caller.stdin.close()
            time.sleep(STALL_TIME)
            removal = executor.submit(os.unlink, cluster.east / directory / "file")
            time.sleep(0.3)
        finally:
            for process in busy_processes:
                process.kill()
            os.sched_setscheduler(caller.pid, os.SCHED_OTHER, os.sched_param(0))
            for process in [*busy_processes, caller]:
                process.wait()
        removal.result()
    return os.access(cluster.west / directory / "file", os.F_OK)


def check(is_control: bool) -> None:
    with DevCluster("--shards", "2") as cluster:
        for index in range(ROUND_COUNT):
            (cluster.east / str(index)).mkdir()
            (cluster.east / str(index) / "file").write_bytes(b"x")
        # Only a quiet directory is leased.
        time.sleep(5)
        for index in range(ROUND_COUNT):
            if is_present_after_removal(cluster, str(index), 0 if is_control else BUSY_PROCESS_COUNT):
                raise PromiseBroken("ENOENT", f"the file in round {index}")


run_script(check)
