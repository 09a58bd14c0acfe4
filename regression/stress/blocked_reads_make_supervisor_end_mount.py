"""After a short pause of a daemon with many blocked reads, the supervisor kills every successor, and a mapping stays outdated.

Trigger: west has 1,000 files open, and maps one more. Its daemon is paused for 9 s, during which a thread for each of the 1,000 calls sendfile.
East overwrites the mapped file.
Expected: the mapping shows no old content once east's close has returned, and west works again after the pause.
Actual: the blocked drops stay above maxBlockedDrops, so the watchdog kills each new daemon before it can read the requests that block them.
Each exit adds a blocked thread for each file, until the supervisor dies of thread exhaustion.
--control calls no sendfile during the pause. --files COUNT and --timeout SECONDS set those values, and --partition cuts the mount off instead.
"""

import os
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from devcluster import DevCluster, PromiseBroken, run_script
from polling import poll_until


def get_option(name: str, default: int) -> int:
    return int(sys.argv[sys.argv.index(name) + 1]) if name in sys.argv else default


FILE_COUNT, TIMEOUT_SECONDS = get_option("--files", 1000), get_option("--timeout", 20)
FILE_SIZE, PAUSE_SECONDS, TOLERANCE_SECONDS = 64 << 20, 9, 0.5

SENDER_SOURCE = """
import contextlib, os, sys, threading
from concurrent.futures import ThreadPoolExecutor
output, is_started = os.open(os.devnull, os.O_WRONLY), threading.Event()
def open_file(index):
    descriptor = os.open(f"{sys.argv[1]}/{index}", os.O_RDONLY)
    os.posix_fadvise(descriptor, 0, 0, os.POSIX_FADV_RANDOM)  # Without read-ahead the cache stays small.
    os.sendfile(output, descriptor, 0, 4096)
    return descriptor
def send_uncached_page(descriptor):
    is_started.wait()
    with contextlib.suppress(OSError):
        os.sendfile(output, descriptor, 32 << 20, 4096)
with ThreadPoolExecutor(100) as executor:
    for descriptor in executor.map(open_file, range(int(sys.argv[2]))):
        threading.Thread(target=send_uncached_page, args=(descriptor,)).start()
print(flush=True)
sys.stdin.readline()
is_started.set()
"""
MAPPER_SOURCE = """
import mmap, os, sys, time
mapping, copy = mmap.mmap(os.open(sys.argv[1], os.O_RDONLY), 3, prot=mmap.PROT_READ), os.memfd_create("copy")
assert mapping[:] == b"old"
print(flush=True)
sys.stdin.readline()
save_time = time.monotonic()
with open(sys.argv[2], "w", buffering=1) as report:
    while True:
        start_time = time.monotonic()
        try:
            os.pwrite(copy, mapping, 0)  # The kernel reads the mapping, so a failed page fault is EFAULT.
        except OSError:
            break
        if os.pread(copy, 3, 0) != b"old":
            break
        print(start_time - save_time, file=report)
        time.sleep(0.05)
"""


def start_program(source: str, *arguments: object) -> subprocess.Popen:
    process = subprocess.Popen([sys.executable, "-c", source, *map(str, arguments)], stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0)
    assert process.stdout.readline()
    return process


def check(is_control: bool) -> None:
    start_action, end_action = ("partition", "heal") if "--partition" in sys.argv else ("pause", "resume")
    with DevCluster("--shards", "2") as cluster:

        def create_file(index: int) -> None:
            with open(cluster.east / str(index), "wb") as file:
                file.truncate(FILE_SIZE)
                os.pwrite(file.fileno(), b"x" * 20_000, FILE_SIZE // 2)

        with ThreadPoolExecutor(100) as executor:
            list(executor.map(create_file, range(FILE_COUNT)))
        (cluster.east / "mapped").write_bytes(b"old")
        report_path = cluster.scratch / "stale_seconds"
        sender = start_program(SENDER_SOURCE, cluster.west, FILE_COUNT)
        mapper = start_program(MAPPER_SOURCE, cluster.west / "mapped", report_path)
        try:
            time.sleep(2)  # The leases are pinned after 1 s.
            cluster.inject_fault(start_action, "west-0")
            end_time = time.monotonic() + PAUSE_SECONDS
            if not is_control:
                sender.stdin.write(b"\n")
            with open(cluster.east / "mapped", "r+b") as file:
                file.write(b"new")
            mapper.stdin.write(b"\n")
            time.sleep(max(0, end_time - time.monotonic()))
            cluster.run_kivo("dev", "fault", end_action, "west-0", "--dir", cluster.directory, check=False)
            probe = subprocess.Popen(["sh", "-c", 'until mkdir -p "$0" 2>/dev/null; do sleep 0.2; done', cluster.west / "new"])
            is_recovered = poll_until(lambda: probe.poll() is not None, TIMEOUT_SECONDS)
            probe.kill()
        finally:
            sender.kill()
            mapper.kill()
        stale_seconds = max(map(float, report_path.read_text().split()), default=0)
        log = (cluster.directory / "logs" / "west-0.log").read_text()
        summary = (
            f"{'a working' if is_recovered else 'no working'} mount within {TIMEOUT_SECONDS} s, old content for {stale_seconds:.1f} s after the save, "
            f"{log.count('killing it')} killed daemons, and {'a crashed' if 'fatal error' in log else 'a running'} supervisor"
        )
        print(summary)
        if not is_recovered or stale_seconds > TOLERANCE_SECONDS:
            raise PromiseBroken("a working mount and no old content", summary)


run_script(check)
