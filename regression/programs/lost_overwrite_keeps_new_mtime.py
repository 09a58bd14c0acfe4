"""Trigger: the mount's daemon dies after the last write of `cp -a SOURCE EXISTING`, and before its futimens. strace delays that call to hit the interval.
With --partition the mount's region is cut off for 14 s in that interval.
Promises: changes reach a file in the order of their calls, and a repeated copy gives the destination the content of the source.
Expected: after cp has failed, `cp -au`, `rsync -a` and `kivo sync` repair the copy.
The bug: the truncation and the data are lost, but futimens commits. The file has its old content and the source's mtime. All three skip it, and exit with 0.
With --control the fault is left out. With --late-fault it follows futimens; the time is then lost with the data, and the script passes.
"""

import os
import signal
import subprocess
import sys
import time

from devcluster import KIVO, DevCluster, PromiseBroken, run_script
from polling import wait_until

OLD_CONTENT, NEW_CONTENT = b"version = 1.0.1\n", b"version = 1.0.2\n"


def check(is_control: bool) -> None:
    with DevCluster("--shards", "4") as cluster:
        source, destination, trace = cluster.scratch / "site", cluster.europe / "site", cluster.scratch / "trace"
        source.mkdir()
        destination.mkdir()
        (source / "config").write_bytes(NEW_CONTENT)
        (destination / "config").write_bytes(OLD_CONTENT)
        os.utime(destination / "config", (1e9, 1e9))
        is_partition = "--partition" in sys.argv
        delay = f"delay_{'exit' if '--late-fault' in sys.argv else 'enter'}={24 if is_partition else 3}s"
        tracer = ["strace", "-o", trace, "-e", "trace=utimensat", "-e", f"inject=utimensat:{delay}"]
        copy = subprocess.Popen([*tracer, "cp", "-a", source / "config", destination / "config"])
        wait_until(lambda: trace.exists() and "utimensat" in trace.read_text(), "cp has reached futimens", interval=0.001)
        if not is_control and is_partition:
            cluster.inject_fault("partition", "europe")
            time.sleep(14)  # The session must expire.
            cluster.inject_fault("heal", "all")
        elif not is_control:
            os.kill(cluster.get_daemon_pid("europe-0"), signal.SIGKILL)
        print("status of the first cp:", copy.wait(100))
        for command in (["cp", "-au", f"{source}/.", destination], ["rsync", "-a", f"{source}/", destination], [KIVO, "sync", source, destination]):
            cluster.run_command(*command)
        if (actual := (cluster.east / "site/config").read_bytes()) != NEW_CONTENT:
            raise PromiseBroken(repr(NEW_CONTENT), f"{actual!r} after cp -au, rsync -a and kivo sync had exited with 0")


run_script(check)
