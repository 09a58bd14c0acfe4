"""A change ends within 30 s while its mount's session lives, also behind a slow link.

Trigger: all that a mount sends is delayed by 4.8 s, which still renews its session. It changes a file three times.
Expected: each call returns within 30 s.
--control: the delay is 2 s.
"""

import os
import threading
import time

from devcluster import DevCluster, PromiseBroken, run_script

CALL_COUNT, TIMEOUT = 3, 60


def check(is_control: bool) -> None:
    with DevCluster("--shards", "2") as cluster:
        descriptor = os.open(cluster.west / "file", os.O_CREAT | os.O_RDWR)
        os.fsync(descriptor)
        cluster.inject_fault("delay", "west-0>*", "2s" if is_control else "4800ms")
        try:
            for index in range(CALL_COUNT):
                call, start = threading.Thread(target=os.setxattr, args=(descriptor, "user.value", b"1"), daemon=True), time.monotonic()
                call.start()
                call.join(TIMEOUT)
                duration = time.monotonic() - start
                print(f"call {index}: {duration:.0f} s")
                if "session ended" in (cluster.directory / "logs/west-0.log").read_text():
                    raise RuntimeError("the session of west-0 has ended")
                if duration > 30:
                    raise PromiseBroken("setxattr to return within 30 s", f"{'no result' if call.is_alive() else 'a result'} after {duration:.0f} s")
        finally:
            cluster.inject_fault("heal", "all")


run_script(check)
