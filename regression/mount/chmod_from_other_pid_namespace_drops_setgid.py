"""chmod succeeds but removes a directory's set-group-ID bit, if the caller is outside the daemon's PID namespace.

Trigger: the owner, a supplementary member of the directory's group, changes mode 2755 to 2775, as `chmod g+w` does.
Expected: mode 2775. Actual: mode 775, because the caller's groups are unknown and the daemon takes it for a non-member,
although the kernel has allowed the bit. --control uses a mount whose daemon sees the caller.
"""

import contextlib
import os
import stat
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
        (cluster.east / "shared").mkdir()
        os.chown(cluster.east / "shared", 1000, 2000)
        os.chmod(cluster.east / "shared", 0o2755)
        path = (cluster.east if is_control else mount) / "shared"
        cluster.run_command("setpriv", "--reuid=1000", "--regid=1000", "--groups=2000", "chmod", "g+w", path)
        if (mode := stat.S_IMODE(os.stat(cluster.west / "shared").st_mode)) != 0o2775:
            raise PromiseBroken("mode 2775", f"mode {mode:o}")


run_script(check)
