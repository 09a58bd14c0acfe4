"""RWF_APPEND through a descriptor that was opened with O_TRUNC overwrites another mount's record, if /proc hides the caller.

Trigger: a mount in another PID namespace opens a log with O_TRUNC, west appends and closes, and the first mount appends
with RWF_APPEND. Expected: both records. Actual: the second replaces the first, because the request equals that of
a shell's redirection beside another mount's, which must not fail. --control uses a mount that sees the caller.
"""

import contextlib
import os
import subprocess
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
        with open(os.open((cluster.east if is_control else mount) / "log", os.O_WRONLY | os.O_CREAT | os.O_TRUNC), "wb", buffering=0) as log:
            with open(cluster.west / "log", "ab") as other_log:
                other_log.write(b"west ")
            os.pwritev(log.fileno(), [b"east"], 0, os.RWF_APPEND)
        if (content := (cluster.europe / "log").read_bytes()) != b"west east":
            raise PromiseBroken("both records", repr(content))


run_script(check)
