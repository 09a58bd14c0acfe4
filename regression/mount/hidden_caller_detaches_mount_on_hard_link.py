"""After a daemon restart, a failed exclusive create detaches the mount on that name, if /proc hides the caller.

Trigger: a file is bind-mounted on a hard-linked file, and the daemon, which runs in its own PID namespace, is killed.
A process then opens the name with O_CREAT | O_EXCL, and gets EEXIST. Expected: the nested mount stays. Actual: it is
detached, and the name shows the file below it. --control does not kill the daemon. --directory uses a directory and mkdir,
and --one-name a file without a second link. --many-links looks up 20 links. With --removed-link the daemon lives, and another
mount removes the second link after its lookup. With --moved, another mount has moved the directory from another parent.
"""

import contextlib
import os
import signal
import subprocess
import sys
import time
from collections.abc import Iterator
from pathlib import Path

from devcluster import KIVO, DevCluster, PromiseBroken, run_script

USES_DIRECTORY = "--directory" in sys.argv or "--moved" in sys.argv


def list_children(pid: int) -> list[int]:
    return [int(child) for path in Path(f"/proc/{pid}/task").glob("*/children") for child in path.read_text().split()]


@contextlib.contextmanager
def mount_in_pid_namespace(cluster: DevCluster) -> Iterator[tuple[Path, int]]:
    """Mounts the volume in east from a new PID namespace, as a container does. Yields the mount point and the daemon's PID."""
    mount_point, state_path = cluster.scratch / "mount", cluster.scratch / "mount.state"
    mount_point.mkdir()
    configuration_path = cluster.directory / "clients" / "east" / "client.yaml"
    arguments = [KIVO, "mount", "--config", configuration_path, "--state-file", state_path, mount_point]
    process = subprocess.Popen(["unshare", "--pid", "--kill-child=TERM", *arguments], stderr=subprocess.DEVNULL)
    try:
        while not state_path.exists():
            if process.poll() is not None:
                raise RuntimeError(f"kivo mount exited with status {process.returncode}")
            time.sleep(0.1)
        (supervisor_pid,) = list_children(process.pid)
        (daemon_pid,) = list_children(supervisor_pid)
        yield mount_point, daemon_pid
    finally:
        cluster.run_command("umount", "--lazy", mount_point, check=False)
        process.kill()


def check(is_control: bool) -> None:
    with DevCluster("--shards", "4") as cluster, mount_in_pid_namespace(cluster) as (mount, daemon_pid):
        source, target = cluster.scratch / "settings", mount / "settings"
        for path, content in ((source, b"mounted"), (target, b"covered")):
            if USES_DIRECTORY:
                path.mkdir()
            (path / "file" if USES_DIRECTORY else path).write_bytes(content)
        link_count = 0 if USES_DIRECTORY or "--one-name" in sys.argv else 20 if "--many-links" in sys.argv else 1
        links = [mount / f"settings.{index}" for index in range(link_count)]
        for link in links:
            os.link(target, link)
        if "--moved" in sys.argv:
            (cluster.west / "parent").mkdir()
            (cluster.west / "settings").rename(cluster.west / "parent" / "settings")
            target = mount / "parent" / "settings"
        cluster.run_command("mount", "--bind", source, target)
        if "--removed-link" in sys.argv:
            links[0].chmod(0o600)
            time.sleep(2)
        for link in links:
            link.stat()
        time.sleep(1)
        if not is_control and "--removed-link" in sys.argv:
            (cluster.west / links[0].name).unlink()
        elif not is_control:
            os.kill(daemon_pid, signal.SIGKILL)
        time.sleep(3)
        os.statvfs(mount)  # Waits for the next daemon.
        with contextlib.suppress(FileExistsError):
            if USES_DIRECTORY:
                target.mkdir()
            else:
                os.close(os.open(target, os.O_WRONLY | os.O_CREAT | os.O_EXCL))
        if (content := (target / "file" if USES_DIRECTORY else target).read_bytes()) != b"mounted":
            raise PromiseBroken("the content of the nested mount", repr(content))


run_script(check)
