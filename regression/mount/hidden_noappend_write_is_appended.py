"""RWF_NOAPPEND appends, if /proc hides the caller.

Trigger: a mount in another PID namespace writes at offset 0 of an O_APPEND descriptor with RWF_NOAPPEND, which needs Linux 6.9.
Expected: the head is replaced. Actual: the data is appended, because fuse_write_flags omits the flag. --control uses a mount that sees the caller.
"""

import contextlib
import os
import subprocess
import time
from collections.abc import Iterator
from pathlib import Path

from devcluster import KIVO, DevCluster, PromiseBroken, run_script

RWF_NOAPPEND = 0x20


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
        (cluster.west / "log").write_bytes(b"head tail")
        with open((cluster.east if is_control else mount) / "log", "ab", buffering=0) as log:
            os.pwritev(log.fileno(), [b"HEAD"], 0, RWF_NOAPPEND)
        if (content := (cluster.europe / "log").read_bytes()) != b"HEAD tail":
            raise PromiseBroken("a replaced head", repr(content))


run_script(check)
