"""An asynchronous append overwrites another mount's saved record (promises 1 and 7).

Trigger: west appends records to two logs and syncs each. East appends to both with io_submit: to one with RWF_APPEND, and to the
other through a descriptor with O_APPEND. East's daemon is paused past its write lease several times.
Expected: each log has every synced record, whole and once. RWF_APPEND may fail with ESTALE. A write through O_APPEND may fail only
with EIO, after a pause has lost unsynced writes. --control uses O_APPEND for both logs. --no-fault omits the pauses.
"""

import collections
import contextlib
import ctypes
import errno
import itertools
import os
import platform
import struct
import sys
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from devcluster import DevCluster, PromiseBroken, run_script

LIBC = ctypes.CDLL(None)
IO_SETUP, IO_SUBMIT, IO_GETEVENTS = {"x86_64": (206, 209, 208), "aarch64": (0, 2, 4)}[platform.machine()]
IOCB_CMD_PWRITE = 1
DURATION, PAUSE_TIME = 30, 4


def create_submitter(flags: int) -> Callable[[int, bytes], None]:
    """Returns a function that writes with AIO and the RWF flags, and raises OSError."""
    context, event = ctypes.c_ulong(), (ctypes.c_int64 * 4)()
    assert LIBC.syscall(IO_SETUP, 1, ctypes.byref(context)) == 0

    def submit_write(descriptor: int, data: bytes) -> None:
        buffer = ctypes.create_string_buffer(data)
        fields = struct.pack("12xIH2xIQQ24x", flags, IOCB_CMD_PWRITE, descriptor, ctypes.addressof(buffer), len(data))
        assert LIBC.syscall(IO_SUBMIT, context, 1, ctypes.byref(ctypes.c_char_p(fields))) == 1
        assert LIBC.syscall(IO_GETEVENTS, context, 1, 1, event, None) == 1
        if event[2] < 0:
            raise OSError(-event[2], os.strerror(-event[2]))

    return submit_write


def append_records(path: Path, flags: int, write: Callable, batch_size: int, deadline: float) -> tuple[list[bytes], collections.Counter]:
    """Syncs after each batch_size writes. Returns the synced records, and the count of each errno."""
    saved, errors, numbers = [], collections.Counter(), itertools.count()
    while time.monotonic() < deadline:
        descriptor, written = os.open(path, os.O_WRONLY | flags), []
        try:
            for number in itertools.islice(numbers, batch_size):
                record = f"{path.parent.name}-{number}\n".encode()
                try:
                    write(descriptor, record)
                    written.append(record)
                except OSError as error:
                    if error.errno != errno.ESTALE:
                        raise
                    errors[errno.ESTALE] += 1
            os.fsync(descriptor)
            saved += written
        except OSError as error:
            errors[error.errno] += 1
        with contextlib.suppress(OSError):
            os.close(descriptor)
    return saved, errors


def check(is_control: bool) -> None:
    # The values are the flags of east's open and of its writes.
    logs = {"flagged": (os.O_APPEND, 0) if is_control else (0, os.RWF_APPEND), "plain": (os.O_APPEND, 0)}
    has_faults = "--no-fault" not in sys.argv
    with DevCluster("--shards", "4") as cluster, ThreadPoolExecutor(4) as pool:
        deadline, writers = time.monotonic() + DURATION, {}
        for name, (open_flags, write_flags) in logs.items():
            (cluster.west / name).touch()
            writers[name] = [
                pool.submit(append_records, cluster.east / name, open_flags, create_submitter(write_flags), 200, deadline),
                pool.submit(append_records, cluster.west / name, os.O_APPEND, os.write, 1, deadline),
            ]
        while has_faults and time.monotonic() < deadline - PAUSE_TIME:
            time.sleep(2)
            cluster.inject_fault("pause", "east-0")
            time.sleep(PAUSE_TIME)
            cluster.inject_fault("resume", "east-0")
        for name, (east_writer, west_writer) in writers.items():
            (east_records, errors), (west_records, _) = east_writer.result(), west_writer.result()
            counts = collections.Counter((cluster.europe / name).read_bytes().splitlines(keepends=True))
            print(f"{name}: {len(east_records)} records from east, {len(west_records)} from west, errors {dict(errors)}")
            if wrong_records := [record for record in east_records + west_records if counts[record] != 1]:
                raise PromiseBroken(f"each synced record of {name} once", f"{len(wrong_records)} that are not, such as {wrong_records[0]}")
            allowed_errors = {errno.EIO if has_faults else 0, 0 if logs[name][0] else errno.ESTALE}
            if set(errors) - allowed_errors:
                raise PromiseBroken(f"no error for {name} but {allowed_errors - {0}}", str(dict(errors)))
            if not east_records or not west_records:
                raise RuntimeError(f"a mount saved no record in {name}")


run_script(check)
