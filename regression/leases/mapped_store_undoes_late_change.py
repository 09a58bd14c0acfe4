"""A change that commits after the expiry of its write lease must not be undone by another mount's mapped page.

Trigger: europe-0 holds the leases of four files, and is cut off for about 4 s while it writes, appends, punches a hole and truncates by path.
Meanwhile east maps each file and stores to byte 0. It calls msync after europe's calls have returned. --control cuts nothing off.
Variant: --full fills the volume first, so that the write and the append are not buffered.
Expected: each file has the store, and europe's change if that succeeded. Only a buffered change may fail, with EIO.
"""

import ctypes
import errno
import mmap
import os
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from devcluster import DevCluster, PromiseBroken, run_script

INITIAL_CONTENT = b"." * 16
EXPECTED_CONTENTS = {"write": b"S.......NNNN....", "append": b"S...............NNNN", "punch": b"S.......\0\0\0\0....", "truncate": b"S......."}
PUNCH_HOLE_AND_KEEP_SIZE = 3
LIBC = ctypes.CDLL(None, use_errno=True)


def fill_volume(cluster: DevCluster) -> None:
    try:
        for index in range(64):
            (cluster.europe / f"filler-{index}").write_bytes(os.urandom(8 << 20))
        raise RuntimeError("the volume accepted twice its capacity")
    except OSError as error:
        if error.errno != errno.ENOSPC:
            raise


def save_change(cluster: DevCluster, name: str, descriptor: int) -> int:
    """Returns the errno of the change, or 0."""
    try:
        if name == "truncate":
            os.truncate(cluster.europe / name, 8)
        elif name != "punch":
            os.pwrite(descriptor, b"NNNN", 8)
        elif LIBC.fallocate(descriptor, PUNCH_HOLE_AND_KEEP_SIZE, ctypes.c_long(8), ctypes.c_long(4)) != 0:
            return ctypes.get_errno()
        os.fsync(descriptor)
    except OSError as error:
        return error.errno
    return 0


def check(is_control: bool) -> None:
    is_full = "--full" in sys.argv
    with DevCluster("--shards", "1", "--capacity", "256MiB") as cluster, ThreadPoolExecutor() as pool:
        for name in EXPECTED_CONTENTS:
            (cluster.east / name).write_bytes(INITIAL_CONTENT)
        if is_full:
            fill_volume(cluster)
        writers = {name: os.open(cluster.europe / name, os.O_WRONLY | (os.O_APPEND if name == "append" else 0)) for name in EXPECTED_CONTENTS}
        for name, writer in writers.items():
            # The mount keeps the exclusive lease. The second truncation commits the write.
            os.truncate(cluster.europe / name, len(INITIAL_CONTENT))
            os.pwrite(writer, b".", 0)
            os.truncate(cluster.europe / name, len(INITIAL_CONTENT))
        if not is_control:
            cluster.inject_fault("partition", "europe-0")
        changes = {name: pool.submit(save_change, cluster, name, writer) for name, writer in writers.items()}
        time.sleep(1)
        mappers = {name: os.open(cluster.east / name, os.O_RDWR) for name in EXPECTED_CONTENTS}
        mappings = {name: mmap.mmap(mapper, 8) for name, mapper in mappers.items()}
        for mapping in mappings.values():
            mapping[0:1] = b"S"
        cluster.inject_fault("heal", "all")
        errnos = {name: change.result() for name, change in changes.items()}
        print(f"errnos: {errnos}")
        failures = []
        for name, expected in EXPECTED_CONTENTS.items():
            if name == "append":
                os.fstat(mappers[name])
            mappings[name].flush()
            is_buffered = name in ("write", "append") and not is_full
            if errnos[name] == errno.EIO and is_buffered and not is_control:
                expected = b"S" + INITIAL_CONTENT[1:]
            elif errnos[name] != 0:
                failures.append(f"{name}: {errno.errorcode[errnos[name]]}")
            if (content := (cluster.west / name).read_bytes()) != expected:
                failures.append(f"{name}: {content!r}")
        if failures:
            raise PromiseBroken("the store and each successful change in its file", "; ".join(failures))


run_script(check)
