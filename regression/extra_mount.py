"""A mount beside those of a dev cluster, whose processes a script can signal."""

import contextlib
import os
import signal
import subprocess
import time
from pathlib import Path

from devcluster import KIVO, DevCluster


def list_children(pid: int) -> list[int]:
    return [int(child) for path in Path(f"/proc/{pid}/task").glob("*/children") for child in path.read_text().split()]


class ExtraMount:
    """Runs `kivo mount` in east. With is_hidden it has its own PID namespace, so its daemon sees no caller."""

    def __init__(self, cluster: DevCluster, is_hidden: bool = False) -> None:
        self.cluster, self.is_hidden = cluster, is_hidden
        self.path, self.state_path = cluster.scratch / "mount", cluster.scratch / "mount.state"
        configuration_path = cluster.directory / "clients" / "east" / "client.yaml"
        self.arguments = ["mount", "--config", configuration_path, "--state-file", self.state_path, self.path]

    def __enter__(self) -> "ExtraMount":
        self.path.mkdir()
        prefix = ["unshare", "--pid", "--kill-child=TERM"] if self.is_hidden else []
        self.process = subprocess.Popen([*prefix, KIVO, *self.arguments], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        while not self.state_path.exists():
            if self.process.poll() is not None:
                raise RuntimeError(f"kivo mount exited with status {self.process.returncode}")
            time.sleep(0.1)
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
