"""Trigger: europe retries rmdir of current/, which a process there has open, while east exchanges it with the empty previous/.
Expected: the empty directory is removed, and every mount finds the saved file in previous/.
Actual: on europe previous/ lists as empty, and opens and creates in it fail with ENOENT, until the descriptor is closed.
With --control the rmdir starts after the exchange has returned.
"""

import ctypes
import errno
import os
import threading
import time
from pathlib import Path

from devcluster import DevCluster, PromiseBroken, run_script

AT_FDCWD = -100
RENAME_EXCHANGE = 2
ROUND_COUNT = 3
libc = ctypes.CDLL(None, use_errno=True)


def exchange_names(first: Path, second: Path) -> None:
    if libc.renameat2(AT_FDCWD, bytes(first), AT_FDCWD, bytes(second), RENAME_EXCHANGE) != 0:
        raise OSError(ctypes.get_errno(), "renameat2")


def remove_when_empty(directory: Path) -> None:
    while True:
        try:
            directory.rmdir()
            return
        except OSError as error:
            if error.errno != errno.ENOTEMPTY:
                raise


def describe_directory(directory: Path) -> str:
    try:
        content = (directory / "upload").read_text()
    except FileNotFoundError:
        content = "ENOENT"
    try:
        (directory / "probe").write_text("probe")
        (directory / "probe").unlink()
        create_result = "succeeds"
    except FileNotFoundError:
        create_result = "ENOENT"
    return f"listing {os.listdir(directory)}, upload {content}, create {create_result}"


def check(is_control: bool) -> None:
    with DevCluster("--shards", "4") as cluster:
        for round_index in range(ROUND_COUNT):
            east, west, europe = (mount / f"site-{round_index}" for mount in (cluster.east, cluster.west, cluster.europe))
            (east / "current").mkdir(parents=True)
            (east / "previous").mkdir()
            (east / "current" / "upload").write_text("saved")
            descriptor = os.open(europe / "current", os.O_DIRECTORY)
            try:
                remover = threading.Thread(target=remove_when_empty, args=(europe / "current",), daemon=True)
                if not is_control:
                    remover.start()
                    time.sleep(0.5)
                exchange_names(east / "current", east / "previous")
                if is_control:
                    remover.start()
                remover.join(30)
                time.sleep(5)
                expected, actual = describe_directory(west / "previous"), describe_directory(europe / "previous")
                if actual != expected:
                    raise PromiseBroken(f"europe to agree with west ({expected})", f"{actual}, 5 s after the rmdir")
            finally:
                os.close(descriptor)


run_script(check)
