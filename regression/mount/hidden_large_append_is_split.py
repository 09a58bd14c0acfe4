"""Another mount's append lands inside an append of over 256 pages, if /proc hides the caller.

Trigger: a mount in another PID namespace appends records of 600 segments, while west appends too. Expected: whole records.
Actual: torn ones, because fuse_direct_io marks no request as the last of its call. --control uses a mount that sees the caller.
"""

import contextlib
import os
import subprocess
import threading
import time
from collections.abc import Iterator
from pathlib import Path

from devcluster import KIVO, DevCluster, PromiseBroken, run_script


@contextlib.contextmanager
def mount_in_pid_namespace(cluster: DevCluster, *wrapper: str) -> Iterator[Path]:
    """Mounts the volume in east from a new PID namespace, as a container does. wrapper precedes the command."""
    mount_point, state_path = cluster.scratch / "parent" / "mount", cluster.scratch / "mount.state"
    mount_point.mkdir(parents=True)
    configuration_path = cluster.directory / "clients" / "east" / "client.yaml"
    arguments = [KIVO, "mount", "--config", configuration_path, "--state-file", state_path, mount_point]
    process = subprocess.Popen(["unshare", "--pid", "--kill-child=TERM", *wrapper, *arguments], stderr=subprocess.DEVNULL)
    try:
        while not state_path.exists():
            if process.poll() is not None:
                raise RuntimeError(f"kivo mount exited with status {process.returncode}")
            time.sleep(0.1)
        yield mount_point
    finally:
        for parent in cluster.scratch.glob("parent*"):
            cluster.run_command("umount", "--lazy", parent / "mount", check=False)
        process.kill()


def check(is_control: bool) -> None:
    with DevCluster("--shards", "4") as cluster, mount_in_pid_namespace(cluster) as mount:
        flags, finished = os.O_WRONLY | os.O_CREAT | os.O_APPEND | os.O_DSYNC, threading.Event()
        log, other_log = (os.open(root / "log", flags) for root in (cluster.east if is_control else mount, cluster.west))

        def append_bytes() -> None:
            while not finished.is_set():
                os.write(other_log, b"w")

        appender = threading.Thread(target=append_bytes, daemon=True)
        appender.start()
        for _ in range(10):
            os.writev(log, [b"<", *[b"e"] * 598, b">"])
        finished.set()
        appender.join()
        os.close(log)
        os.close(other_log)
        if (whole_count := (cluster.europe / "log").read_bytes().count(b"<" + b"e" * 598 + b">")) != 10:
            raise PromiseBroken("10 whole records", str(whole_count))


run_script(check)
