"""Trigger: a tenant is near its quota, so a write of west that extends a file waits for its commit. That is delayed by 7 s in the network,
and west's mount gets SIGTERM, as in a deployment. After the write has failed, east frees space and saves a newer version of the file.
Expected: the newer version stays. A failed call "never takes effect after a call that starts later" (docs/semantics.md, Failures).
With --control the daemon gets SIGKILL instead, so the supervisor delays the error.

--daemon sends SIGTERM only to the daemon, which its supervisor restarts. --partition cuts the mount off for about 3 s instead of delaying it.
"""

import os
import signal
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from devcluster import DevCluster, PromiseBroken, run_script
from saves import CREATE_FLAGS, save_file

QUOTA_SIZE, FILE_SIZE = 1 << 20, 2000
NEWER_CONTENT = b"N" * FILE_SIZE


def check(is_control: bool) -> None:
    with DevCluster("--shards", "1") as cluster, ThreadPoolExecutor(2) as executor:
        (cluster.east / "blog").mkdir()
        cluster.run_kivo("tenant", "create", "blog", "/blog")
        cluster.run_kivo("quota", "set", "/blog", "--size", "1MiB")
        save_file(cluster.east / "blog/cache", b"c" * (QUOTA_SIZE - FILE_SIZE - 500), CREATE_FLAGS)
        descriptor = os.open(cluster.west / "blog/state", CREATE_FLAGS | os.O_EXCL)
        os.write(descriptor, b"o" * FILE_SIZE)
        os.fsync(descriptor)
        cluster.inject_fault(*(("partition", "west-0") if "--partition" in sys.argv else ("delay", "west-0>*", "7s")))
        result = executor.submit(os.pwrite, descriptor, b"F" * 3000, 0)
        time.sleep(0.3)
        signal_time = time.monotonic()
        if is_control or "--daemon" in sys.argv:
            os.kill(cluster.get_daemon_pid("west-0"), signal.SIGKILL if is_control else signal.SIGTERM)
        else:
            executor.submit(cluster.inject_fault, "stop", "west-0")
        if (error := result.exception(60)) is None:
            raise RuntimeError("the write succeeded")
        print(f"+{time.monotonic() - signal_time:.1f} s: the write has failed with {error!r}")
        os.truncate(cluster.east / "blog/cache", 0)
        save_file(cluster.east / "blog/state", NEWER_CONTENT, CREATE_FLAGS)
        print(f"+{time.monotonic() - signal_time:.1f} s: east has saved, and europe reads {(cluster.europe / 'blog/state').read_bytes()[:5]!r}...")
        if "--partition" in sys.argv:
            cluster.inject_fault("heal", "all")
        time.sleep(7)  # The delayed request arrives.
        cluster.inject_fault("heal", "all")
        if (content := (cluster.europe / "blog/state").read_bytes()) != NEWER_CONTENT:
            raise PromiseBroken(f"{FILE_SIZE} bytes of 'N', whose fsync and close succeeded", f"{len(content)} bytes of {set(content.decode())}")


run_script(check)
