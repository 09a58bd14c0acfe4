"""A writev with O_APPEND and O_DSYNC that ends early, at an invalid buffer, returns a byte count that is not saved.

Expected (promise 1): those bytes survive a kill of the daemon. --control has no invalid buffer.
"""

import ctypes
import os
import signal
import time

from devcluster import DevCluster, PromiseBroken, run_script

SEGMENT_SIZE, SEGMENTS_PER_REQUEST = 10, 256


class Vector(ctypes.Structure):
    _fields_ = [("base", ctypes.c_void_p), ("size", ctypes.c_size_t)]


def check(is_control: bool) -> None:
    with DevCluster("--shards", "2") as cluster:
        daemon_pid = cluster.get_daemon_pid("east-0")
        descriptor = os.open(cluster.east / "journal", os.O_WRONLY | os.O_CREAT | os.O_APPEND | os.O_DSYNC)
        segment = ctypes.create_string_buffer(b"a" * SEGMENT_SIZE, SEGMENT_SIZE)
        addresses = [ctypes.addressof(segment)] * SEGMENTS_PER_REQUEST + [ctypes.addressof(segment) if is_control else 8]
        vectors = (Vector * len(addresses))(*(Vector(address, SEGMENT_SIZE) for address in addresses))
        written_size = ctypes.CDLL(None).writev(descriptor, vectors, len(addresses))
        os.kill(daemon_pid, signal.SIGKILL)
        time.sleep(1)
        saved_size = len((cluster.west / "journal").read_bytes())
        if saved_size != written_size:
            raise PromiseBroken(f"the {written_size} bytes that writev has reported", f"{saved_size} bytes")


run_script(check)
