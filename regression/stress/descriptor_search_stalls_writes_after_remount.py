"""Trigger: west-0 is unmounted while a file is locked, and mounted again. The holder then closes that descriptor.
Unrelated idle processes on the host have 300,000 descriptors of /dev/null. There is no other fault.
Expected: the first save on the new mount takes under 1 s. In the control, the holder closes before the unmount.
"""

import contextlib
import fcntl
import os
import subprocess
import sys
import time

from devcluster import DevCluster, PromiseBroken, run_script

PROCESS_COUNT = 20
MAX_SAVE_SECONDS = 1
IDLE_SOURCE = """
import os, resource, sys
resource.setrlimit(resource.RLIMIT_NOFILE, (16000, 16000))
descriptor = os.open("/dev/null", os.O_RDONLY)
for _ in range(15000):
    os.dup(descriptor)
print(flush=True)
sys.stdin.read()
"""


def check(is_control):
    with DevCluster("--shards", "1") as cluster, contextlib.ExitStack() as cleanup:
        for _ in range(PROCESS_COUNT):
            process = cleanup.enter_context(subprocess.Popen([sys.executable, "-c", IDLE_SOURCE], stdin=subprocess.PIPE, stdout=subprocess.PIPE))
            process.stdout.readline()
        descriptor = os.open(cluster.west / "lock", os.O_RDWR | os.O_CREAT)
        fcntl.flock(descriptor, fcntl.LOCK_EX)
        if is_control:
            os.close(descriptor)
            time.sleep(0.2)
        cluster.inject_fault("stop", "west-0")
        cluster.inject_fault("start", "west-0")
        if not is_control:
            with contextlib.suppress(OSError):
                os.close(descriptor)
        start_time = time.monotonic()
        (cluster.west / "other").write_text("x")
        seconds = time.monotonic() - start_time
        print(f"the save took {seconds:.2f} s")
        if seconds > MAX_SAVE_SECONDS:
            raise PromiseBroken(f"a save within {MAX_SAVE_SECONDS} s", f"{seconds:.1f} s")


run_script(check)
