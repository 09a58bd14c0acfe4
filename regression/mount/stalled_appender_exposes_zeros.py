"""sendfile returns zeros that were never written, if an appender stalls inside the kernel while another mount truncates the file.

Trigger: an appender with SCHED_IDLE shares one processor with 8 busy processes, so it can wake seconds after its reply. West truncates the log meanwhile.
Expected: only bytes of records. Actual: zeros beyond the new end, because the appender then raises the kernel's size from its old value.
--control starts no busy process.
"""

import os
import subprocess
import sys
import time

from devcluster import DevCluster, PromiseBroken, run_script

LOG_SIZE, ROUND_COUNT, BUSY_PROCESS_COUNT = 20000, 6, 8
BUSY_SOURCE = """
import time
deadline = time.monotonic() + 6
while time.monotonic() < deadline:
    pass
"""
# The processor time before the write delays the wakeup after it.
APPENDER_SOURCE = """
import os, sys, time
descriptor = os.open(sys.argv[1], os.O_WRONLY | os.O_APPEND)
print(flush=True)
sys.stdin.read()
os.sched_setscheduler(0, os.SCHED_IDLE, os.sched_param(0))
end_time = time.thread_time() + 0.0008
while time.thread_time() < end_time:
    pass
os.write(descriptor, b"record")
"""


def count_reads_with_zeros(cluster: DevCluster, name: str, busy_process_count: int) -> int:
    prefix = ["taskset", "-c", str(max(os.sched_getaffinity(0))), sys.executable, "-c"]
    (cluster.west / name).write_bytes(b"r" * LOG_SIZE)
    appender = subprocess.Popen([*prefix, APPENDER_SOURCE, cluster.east / name], stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    appender.stdout.readline()
    busy_processes = [subprocess.Popen([*prefix, BUSY_SOURCE]) for _ in range(busy_process_count)]
    (read_end, write_end), wrong_count = os.pipe(), 0
    with open(cluster.east / name, "rb") as reader:
        time.sleep(1)
        appender.stdin.close()
        deadline = time.monotonic() + 7
        while (cluster.west / name).stat().st_size == LOG_SIZE and time.monotonic() < deadline:
            time.sleep(0.005)
        os.truncate(cluster.west / name, 100)
        while time.monotonic() < deadline:
            size = os.sendfile(write_end, reader.fileno(), 0, 4096)
            wrong_count += size > 0 and 0 in os.read(read_end, size)
            time.sleep(0.005)
    os.sched_setscheduler(appender.pid, os.SCHED_OTHER, os.sched_param(0))
    for process in [*busy_processes, appender]:
        process.wait()
    return wrong_count


def check(is_control: bool) -> None:
    with DevCluster("--shards", "4") as cluster:
        for index in range(ROUND_COUNT):
            if wrong_count := count_reads_with_zeros(cluster, f"log{index}", 0 if is_control else BUSY_PROCESS_COUNT):
                raise PromiseBroken("no zero byte", f"zeros in {wrong_count} calls")


run_script(check)
