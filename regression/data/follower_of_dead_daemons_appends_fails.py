"""Trigger: europe follows a log that it alone appends to. Its daemon dies after the follower has read an unsaved append.
Expected: the follower gets EIO, and never continues inside another record. A descriptor that has read only saved records
fails or reads the saved log; mount/daemon_restart_fails_readers_of_log requires the latter.
The control saves the append first, and both must keep working.
"""

import contextlib
import os
import signal
import time

from devcluster import DevCluster, PromiseBroken, run_script


def read_remainder(descriptor: int) -> bytes | None:
    try:
        return os.read(descriptor, 1 << 16)
    except OSError:
        return None


def check(is_control: bool) -> None:
    with DevCluster("--shards", "4") as cluster:
        path = cluster.europe / "log"
        path.write_text("")
        daemon_pid = cluster.get_daemon_pid("europe-0")
        writer = os.open(path, os.O_WRONLY | os.O_APPEND)
        follower, earlier_follower = os.open(path, os.O_RDONLY), os.open(path, os.O_RDONLY)
        received = {follower: b"", earlier_follower: b""}
        # A mount becomes the sole writer after 2 s of appends. Its readers then see appends before their commit.
        deadline = time.monotonic() + 6
        while time.monotonic() < deadline:
            os.write(writer, b"saved\n")
            for descriptor in received:
                received[descriptor] += os.read(descriptor, 1 << 16)
            time.sleep(0.03)
        os.fsync(writer)
        os.write(writer, b"last\n")
        received[follower] += os.read(follower, 1 << 16)
        if is_control:
            os.fsync(writer)
        os.kill(daemon_pid, signal.SIGKILL)
        with contextlib.suppress(OSError):
            os.close(writer)
        with open(cluster.east / "log", "ab") as file:
            file.write(b"record of east\n")
        content = (cluster.west / "log").read_bytes()
        print("the append was lost:", b"last" not in content)
        remainders = {descriptor: read_remainder(descriptor) for descriptor in received}
        for descriptor in received:
            with contextlib.suppress(OSError):
                os.close(descriptor)
        for descriptor, remainder in remainders.items():
            if remainder is None and is_control:
                raise PromiseBroken("the log through a descriptor that has read only saved records", "an error")
            if remainder is not None and (actual := received[descriptor] + remainder) != content:
                raise PromiseBroken(f"EIO, or data that ends with {content[-27:]!r}", repr(actual[-27:]))


run_script(check)
