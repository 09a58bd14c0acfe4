"""A mount whose region's nodes die gets EIO on files that other mounts write too, although its session lives.

Trigger: processes on three mounts mix mappings, appends, truncations, fallocate, sendfile and locks, and east's nodes are down for 5 s.
Expected: no call fails, and the logs keep every record and mapped store. This is a race. The control kills no node.
"""

import collections
import ctypes
import fcntl
import json
import mmap
import multiprocessing
import os
import random
import re
import time
from pathlib import Path

from devcluster import DevCluster, PromiseBroken, run_script

DURATION, CALL_TIMEOUT, FILE_COUNT, HEADER_SIZE = 25, 35, 8, 6000
LIBC = ctypes.CDLL(None, use_errno=True)
LOG_CALLS = "append store read_mapping sendfile pread allocate_keep_size flock fchmod setxattr fstat fsync reopen link".split()
OTHER_CALLS = "ftruncate ftruncate_zero fallocate rewrite pwrite write_at_end".split()


def check_result(result: int) -> None:
    if result < 0:
        raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))


def run_calls(path: Path, index: int, deadline: float, trace_path: Path) -> None:
    trace, is_log = open(trace_path, "a", buffering=1), path.name.startswith("log")
    file, appender, sink = os.open(path, os.O_RDWR), os.open(path, os.O_WRONLY | os.O_APPEND), os.memfd_create("sink")
    mapping = mmap.mmap(file, HEADER_SIZE) if is_log else None
    sequence = 0
    while time.monotonic() < deadline:
        sequence += 1
        call, size, error, start_time = random.choice(LOG_CALLS + ([] if is_log else OTHER_CALLS * 2)), random.randrange(1, 30_000), "", time.monotonic()
        print(json.dumps([call, sequence, None, ""]), file=trace)
        try:
            if call.startswith("append"):
                os.writev(appender, [b"<%d,%d,100:" % (index, sequence), b"x" * 100, b">"])
            elif call == "store" and mapping and index % 5 in (0, 3):
                mapping[index * 100 : index * 100 + 8] = b"%08d" % sequence
            elif call == "read_mapping" and mapping:
                mapping[:]
            elif call == "sendfile":
                os.lseek(sink, 0, 0)
                os.sendfile(sink, file, 0, size)
            elif call == "pread":
                with open(path, "rb", buffering=0) as reader:
                    check_result(LIBC.pread(reader.fileno(), ctypes.create_string_buffer(size), size, 0))
            elif call in ("allocate_keep_size", "fallocate"):
                check_result(LIBC.fallocate(file, int(call != "fallocate"), 0, size))
            elif call == "flock":
                fcntl.flock(file, fcntl.LOCK_EX)
                fcntl.flock(file, fcntl.LOCK_UN)
            elif call == "fchmod":
                os.fchmod(file, random.choice([0o644, 0o664]))
            elif call == "setxattr":
                os.setxattr(file, "user.key", b"%d" % size)
            elif call in ("fstat", "fsync"):
                getattr(os, call)(file)
            elif call == "reopen":
                os.close(file)
                file = os.open(path, os.O_RDWR)
            elif call == "link":
                name = f"{path}.{index}.{time.monotonic()}".encode()
                os.link(path, name)
                check_result(LIBC.renameat2(-100, name, -100, name + b"b", 1))
                os.unlink(name + b"b")
            elif call.startswith("ftruncate"):
                check_result(LIBC.ftruncate(file, size if call == "ftruncate" else 0))
            elif call == "rewrite":
                path.write_bytes(b"w" * size)
            elif call == "pwrite":
                check_result(LIBC.pwrite(file, b"p" * 100, 100, size))
            elif call == "write_at_end":
                os.lseek(file, 0, os.SEEK_END)
                check_result(LIBC.write(file, b"e" * 100, 100))
        except OSError as exception:
            error = exception.strerror
        print(json.dumps([call, sequence, time.monotonic() - start_time, error]), file=trace)
        time.sleep(random.choice([0, 0, 0.03]))
    if mapping:
        mapping.flush()
    os.close(appender)
    os.close(file)


def check(is_control: bool) -> None:
    with DevCluster("--shards", "4", "--rtt", "east-west=4ms,east-europe=6ms,west-europe=6ms") as cluster:
        roots = [cluster.east, cluster.west, cluster.europe]
        names = [f"{'log' if index % 2 else 'other'}{index}" for index in range(FILE_COUNT)]
        for name in names:
            (cluster.east / name).write_bytes(b"0" * HEADER_SIZE)
        paths, deadline = [root / name for name in names for root in roots + roots[:2]], time.monotonic() + DURATION

        def start_process(path: Path, index: int) -> multiprocessing.Process:
            process = multiprocessing.Process(target=run_calls, args=[path, index, deadline, cluster.scratch / f"trace{index}"])
            process.start()
            return process

        processes = [start_process(path, index) for index, path in enumerate(paths)]
        for action in () if is_control else ("kill", "start"):
            time.sleep(5)
            cluster.inject_fault(action, "east")
        for process in processes:
            process.join(max(0, deadline + CALL_TIMEOUT - time.monotonic()))
        problems = collections.Counter(f"exit status {process.exitcode}" for process in processes if process.exitcode not in (0, -9))
        has_blocked, durations, contents = "exit status None" in problems, [], {}
        for index, path in enumerate(paths):
            events = [json.loads(line) for line in (cluster.scratch / f"trace{index}").read_text().splitlines()]
            if processes[index].is_alive():
                print(path.parts[-2:], events[-1:], Path(f"/proc/{processes[index].pid}/stack").read_text().split()[1:14:2])
            events = [event for event in events if event[2] is not None]
            durations += [(round(event[2], 1), event[0]) for event in events]
            problems.update(f"{path.parent.name} {event[0]}: {event[3]}" for event in events if event[3])
            if path.name.startswith("log") and not has_blocked:
                if path.name not in contents:
                    content = (cluster.europe / path.name).read_bytes()
                    records = re.finditer(rb"<(\d+),(\d+),(\d+):(x*)>", content)
                    contents[path.name] = content[:HEADER_SIZE], collections.Counter((int(match[1]), int(match[2])) for match in records if int(match[3]) == len(match[4]))
                header, counts = contents[path.name]
                problems.update(f"{path.parent.name} {event[0]}: not whole" for event in events if event[0].startswith("append") and counts[index, event[1]] != 1)
                if header[index * 100 : index * 100 + 8] != b"%08d" % max([event[1] for event in events if event[0] == "store" and index % 5 in (0, 3)], default=0):
                    problems["lost store"] += 1
        print(len(durations), "calls; slowest:", sorted(durations)[-8:])
        if problems:
            raise PromiseBroken("no failure", str(dict(problems)))


run_script(check)
