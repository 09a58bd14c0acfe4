"""Freezes the file system of a node. Needs loop devices."""

import contextlib
import shutil
import subprocess

from devcluster import DevCluster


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
