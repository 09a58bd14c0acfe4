"""A mount finds a name that another region has seen removed, while the thread that removes it waits for a processor.

Trigger: a thread with SCHED_IDLE on west unlinks a cached name. It shares one processor with 8 busy processes, so it processes its reply late.
Expected: once east gets ENOENT, so does west (promise 6). Actual: west finds the file until that thread has run.
--control leaves the thread its priority, and starts no busy process.
"""

import os
import subprocess
import sys
import time

from devcluster import DevCluster, PromiseBroken, run_script
from polling import wait_until

ROUND_COUNT, BUSY_PROCESS_COUNT = 6, 8
REMOVER_SOURCE = """
import os, sys
print(flush=True)
sys.stdin.read()
os.unlink(sys.argv[1])
"""
BUSY_SOURCE = """
import time
deadline = time.monotonic() + 60
print(flush=True)
while time.monotonic() < deadline:
    pass
"""


def is_stale_after_removal(cluster: DevCluster, directory: str, prefix: list[str], policy: int) -> bool:
    east, west = cluster.east / directory / "file", cluster.west / directory / "file"
    with subprocess.Popen([*prefix, REMOVER_SOURCE, west], stdin=subprocess.PIPE, stdout=subprocess.PIPE) as remover:
        remover.stdout.readline()
        for _ in range(3):
            east.lstat()
            west.lstat()
        remover.stdin.close()
        # The thread loses its priority during the request, which takes at least 30 ms.
        deadline = time.monotonic() + 1
        while time.monotonic() < deadline and "request_wait_answer" not in open(f"/proc/{remover.pid}/wchan").read():
            time.sleep(0.001)
        time.sleep(0.01)
        os.sched_setscheduler(remover.pid, policy, os.sched_param(0))
        wait_until(lambda: not east.exists(), "the removal", interval=0.001)
        is_stale = west.exists()
        os.sched_setscheduler(remover.pid, os.SCHED_OTHER, os.sched_param(0))
    return is_stale


def check(is_control: bool) -> None:
    prefix = ["taskset", "-c", str(max(os.sched_getaffinity(0))), sys.executable, "-c"]
    policy = os.SCHED_OTHER if is_control else os.SCHED_IDLE
    with DevCluster("--shards", "2") as cluster:
        for index in range(ROUND_COUNT):
            (cluster.east / str(index)).mkdir()
            (cluster.east / str(index) / "file").write_bytes(b"x")
        # Only a quiet directory is leased.
        time.sleep(5)
        busy_processes = [subprocess.Popen([*prefix, BUSY_SOURCE], stdout=subprocess.PIPE) for _ in range(0 if is_control else BUSY_PROCESS_COUNT)]
        try:
            for process in busy_processes:
                process.stdout.readline()
            stale_count = sum(is_stale_after_removal(cluster, str(index), prefix, policy) for index in range(ROUND_COUNT))
        finally:
            for process in busy_processes:
                process.kill()
                process.wait()
        if stale_count:
            raise PromiseBroken("the file in no round", f"the file in {stale_count} of {ROUND_COUNT} rounds")


run_script(check)
