"""Freezes the file system of a node. Needs loop devices."""

import contextlib
import re
import shutil
import subprocess

from devcluster import DevCluster
from polling import wait_until


def move_to_loop_device(cluster: DevCluster, node: str, cleanup: contextlib.ExitStack) -> None:
    """Restarts node on ext4 on a loop device, and waits until the cluster is healthy."""
    directory = cluster.directory / f"nodes/{node}/data"
    cluster.inject_fault("stop", node)
    original, image = directory.rename(directory.with_name("original")), directory.with_name("disk.img")
    directory.mkdir()
    cluster.run_command("truncate", "--size", "2G", image)
    cluster.run_command("mkfs.ext4", "-q", image)
    cluster.run_command("mount", "-o", "loop,noinit_itable", image, directory)
    cleanup.callback(subprocess.run, ["umount", "--lazy", directory])
    shutil.copytree(original, directory, dirs_exist_ok=True)
    cluster.inject_fault("start", node)
    cluster.run_kivo("status", "--wait-healthy", "90s")


def freeze_disk(cluster: DevCluster, node: str, cleanup: contextlib.ExitStack) -> None:
    directory = cluster.directory / f"nodes/{node}/data"
    cleanup.callback(subprocess.run, ["fsfreeze", "--unfreeze", directory])
    cluster.run_command("fsfreeze", "--freeze", directory)


def find_control_leader(cluster: DevCluster) -> str:
    """Returns the node whose status counts the sessions, or "" during an election."""
    rows = re.split(r"\n(?=\w+-node-\d+ )", cluster.run_kivo("status", check=False).stdout)
    return next((row.split()[0] for row in rows[1:] if re.search(r"sessions: \d+ sessions", row)), "")


def get_neighbour(node: str) -> str:
    """Returns the other node of a region that has two."""
    return f"{node[:-1]}{1 - int(node[-1])}"


def wait_for_control_leader(cluster: DevCluster) -> str:
    """Returns the control leader once that is in the hub, east."""
    return wait_until(lambda: (leader := find_control_leader(cluster)).startswith("east") and leader, "east leads the control log")
