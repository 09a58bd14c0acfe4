"""Trigger: europe follows a log that it alone appends to, and is cut off until its session ends. Later its daemon restarts.
Expected: the follower, which has read lost appends, gets EIO and never continues inside another record (docs/semantics.md, lost writes).
The control has no restart.
"""

import contextlib
import os
import time

from devcluster import DevCluster, PromiseBroken, run_script
from polling import wait_until


def check(is_control):
    with DevCluster("--shards", "4") as cluster:
        path = cluster.europe / "log"
        path.write_text("")
        writer, follower = os.open(path, os.O_WRONLY | os.O_APPEND), os.open(path, os.O_RDONLY)
        try:
            received = b""
            # A mount becomes the sole writer after 2 s of appends.
            deadline = time.monotonic() + 6
            while time.monotonic() < deadline:
                os.write(writer, b"saved\n")
                received += os.read(follower, 1 << 16)
                time.sleep(0.03)
            os.fsync(writer)
            cluster.inject_fault("partition", "europe")
            with contextlib.suppress(OSError):
                os.write(writer, b"lost\n")
                received += os.read(follower, 1 << 16)
            # The cluster ends the session meanwhile.
            time.sleep(20)
        finally:
            with contextlib.suppress(OSError):
                os.close(writer)
        try:
            cluster.inject_fault("heal", "all")
            wait_until(lambda: cluster.run_command("cat", path, check=False).returncode == 0, "europe has a session")
            with open(cluster.east / "log", "ab") as file:
                file.write(b"record of east\n")
            # The daemon cleans the slots of closed files twice a second.
            time.sleep(2)
            if not is_control:
                cluster.restart_daemon("europe-0")
            try:
                received += os.read(follower, 1 << 16)
            except OSError as error:
                print(f"the read has failed with {error}")
                return
            content = (cluster.west / "log").read_bytes()
            if received != content:
                raise PromiseBroken(f"EIO, or data that ends with {content[-27:]!r}", repr(received[-27:]))
        finally:
            with contextlib.suppress(OSError):
                os.close(follower)


run_script(check)
