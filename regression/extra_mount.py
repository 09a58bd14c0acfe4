"""A mount beside those of a dev cluster, whose processes a script can signal."""

import contextlib
import os
import signal
import subprocess
import time
from collections.abc import Iterator
from pathlib import Path

from devcluster import KIVO, DevCluster
from polling import wait_until

HIDDEN_CALLERS_FLAG = "--allow-hidden-callers"


def list_children(pid: int) -> list[int]:
    return [int(child) for path in Path(f"/proc/{pid}/task").glob("*/children") for child in path.read_text().split()]


def wait_until_mounted(process: subprocess.Popen, state_path: Path) -> None:
    """Waits until process, a `kivo mount`, has written state_path. Raises RuntimeError if it exits first."""
    wait_until(lambda: state_path.exists() or process.poll() is not None, f"kivo mount has written {state_path}", timeout=120)
    if not state_path.exists():
        raise RuntimeError(f"kivo mount exited with status {process.returncode}")


@contextlib.contextmanager
def mount_in_pid_namespace(cluster: DevCluster, *wrapper: str, flags: tuple[str, ...] = ()) -> Iterator[Path]:
    """Mounts the volume in east from a new PID namespace, in which it serves the script as a hidden caller, and yields the mount point.

    wrapper precedes the command, and flags go to `kivo mount`. The script may rename the mount point's parent to parent*.
    """
    mount_point, state_path = cluster.scratch / "parent" / "mount", cluster.scratch / "mount.state"
    mount_point.mkdir(parents=True)
    configuration_path = cluster.directory / "clients" / "east" / "client.yaml"
    arguments = [KIVO, "mount", HIDDEN_CALLERS_FLAG, *flags, "--config", configuration_path, "--state-file", state_path, mount_point]
    process = subprocess.Popen(["unshare", "--pid", "--kill-child=TERM", *wrapper, *arguments], stderr=subprocess.DEVNULL)
    try:
        wait_until_mounted(process, state_path)
        yield mount_point
    finally:
        for parent in cluster.scratch.glob("parent*"):
            cluster.run_command("umount", "--lazy", parent / "mount", check=False)
        process.kill()


class ExtraMount:
    """Runs `kivo mount` in east. With is_hidden it has its own PID namespace, and serves the script as a hidden caller."""

    def __init__(self, cluster: DevCluster, is_hidden: bool = False) -> None:
        self.cluster, self.is_hidden = cluster, is_hidden
        self.path, self.state_path = cluster.scratch / "mount", cluster.scratch / "mount.state"
        configuration_path = cluster.directory / "clients" / "east" / "client.yaml"
        self.arguments = ["mount", "--config", configuration_path, "--state-file", self.state_path, self.path]
        self.arguments += [HIDDEN_CALLERS_FLAG] if is_hidden else []

    def __enter__(self) -> "ExtraMount":
        self.path.mkdir()
        prefix = ["unshare", "--pid", "--kill-child=TERM"] if self.is_hidden else []
        self.process = subprocess.Popen([*prefix, KIVO, *self.arguments], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        wait_until_mounted(self.process, self.state_path)
        (supervisor_pid,) = list_children(self.process.pid) if self.is_hidden else [self.process.pid]
        (daemon_pid,) = list_children(supervisor_pid)
        self.supervisor_pidfd, self.daemon_pidfd = os.pidfd_open(supervisor_pid), os.pidfd_open(daemon_pid)
        return self

    def __exit__(self, *exception: object) -> None:
        self.kill_processes()
        self.cluster.run_command("umount", "--no-canonicalize", "--force", "--lazy", self.path, check=False)

    def kill_processes(self) -> None:
        """Kills both processes, so that neither sees the other's exit."""
        for number in (signal.SIGSTOP, signal.SIGKILL):
            for pidfd in (self.daemon_pidfd, self.supervisor_pidfd):
                with contextlib.suppress(ProcessLookupError):
                    signal.pidfd_send_signal(pidfd, number)
            time.sleep(0.2)
