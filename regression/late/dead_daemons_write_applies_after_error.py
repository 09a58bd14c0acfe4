"""Trigger: a write of west's daemon to a file with O_SYNC is delayed by 6 s in the network, and the daemon is killed.
After that call has failed, east reads the file.
Expected: the failed write precedes that read, or never applies.
Actual: the supervisor fails the call before the next daemon has fenced the session, and the write applies after the read.
With --control east reads 8 s after the error.

--terminate sends SIGTERM instead, after which the daemon itself answers the write.
"""

import os
import signal
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from devcluster import DevCluster, PromiseBroken, run_script


def check(is_control: bool) -> None:
    with DevCluster("--shards", "4") as cluster, ThreadPoolExecutor(1) as executor:
        descriptor = os.open(cluster.west / "log", os.O_WRONLY | os.O_CREAT | os.O_APPEND | os.O_SYNC)
        os.write(descriptor, b"first\n")
        cluster.inject_fault("delay", "west-0>*", "6s")
        result = executor.submit(os.write, descriptor, b"failed\n")
        time.sleep(0.3)
        kill_time = time.monotonic()
        os.kill(cluster.get_daemon_pid("west-0"), signal.SIGTERM if "--terminate" in sys.argv else signal.SIGKILL)
        if (error := result.exception(60)) is None and "--terminate" not in sys.argv:
            raise RuntimeError("the write succeeded")
        print(f"{time.monotonic() - kill_time:.1f} s after the kill: {error!r}")
        if is_control:
            time.sleep(8)
        first_content = (cluster.east / "log").read_bytes()
        time.sleep(7)  # The delayed request arrives.
        cluster.inject_fault("heal", "all")
        if (content := (cluster.europe / "log").read_bytes()) != first_content:
            raise PromiseBroken(f"{first_content!r}, as after the error", repr(content))


run_script(check)
