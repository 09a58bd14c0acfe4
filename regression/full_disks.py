"""Gives a node much metadata and little free space. Needs loop devices.

The file system has 2 GiB, so its reserve step is 243 MiB: metadata stops growing with 365 MiB free. A node that runs as root can use 100 MiB more than is free.
"""

import contextlib
import os
import shutil
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from devcluster import DevCluster
from hung_disks import move_to_loop_device
from polling import wait_until

MIB = 1 << 20
SHORT_ROUND_TRIPS = "east-west=2ms,east-europe=4ms,west-europe=5ms"
ATTRIBUTE_NAMES = [f"user.{index}" for index in range(8)]
ATTRIBUTE_SIZE = 64_000
WRITER_COUNT = 32


def get_data_directory(cluster: DevCluster, node: str) -> Path:
    return cluster.directory / f"nodes/{node}/data"


def get_free_size(cluster: DevCluster, node: str) -> int:
    return shutil.disk_usage(get_data_directory(cluster, node)).free


def write_attributes(paths: list[Path]) -> None:
    """Extended attributes only fill the metadata faster than files of up to 4 KiB do."""

    def write_file(path: Path) -> None:
        path.touch()
        for name in ATTRIBUTE_NAMES:
            os.setxattr(path, name, os.urandom(ATTRIBUTE_SIZE))

    with ThreadPoolExecutor(WRITER_COUNT) as pool:
        list(pool.map(write_file, paths))


def create_metadata(directory: Path, size: int) -> list[Path]:
    """Creates files with size bytes of extended attributes in all, and returns their paths."""
    file_count = size // (len(ATTRIBUTE_NAMES) * ATTRIBUTE_SIZE)
    paths = [directory / f"{index % WRITER_COUNT}/{index}" for index in range(file_count)]
    for path in paths[:WRITER_COUNT]:
        path.parent.mkdir(parents=True)
    write_attributes(paths)
    return paths


def move_to_small_disk(cluster: DevCluster, node: str, cleanup: contextlib.ExitStack) -> None:
    """Restarts node on a loop device, and waits until its log has no old entries, whose space would return later."""
    directory = get_data_directory(cluster, node)
    cluster.run_kivo("status", "--wait-healthy", "60s")
    # The first restart flushes the state, so the log is truncated. The next flushes that truncation.
    cluster.restart_with_setting(node, "cache_size", "64MiB")
    move_to_loop_device(cluster, node, cleanup)
    shutil.rmtree(directory.with_name("original"))

    def get_log_size() -> int:
        return int(cluster.run_command("du", "--summarize", "--bytes", directory / "metadata/log", check=False).stdout.split()[0])

    wait_until(lambda: get_log_size() < 160 * MIB, f"{node} has truncated its log", timeout=120, interval=0.2)


def fill_disk(cluster: DevCluster, node: str, free_size: int) -> None:
    """Allocates a file, which stands for the chunks, so that free_size bytes remain."""
    path = get_data_directory(cluster, node) / "lost+found/other-data"
    cluster.run_command("fallocate", "--length", str(get_free_size(cluster, node) - free_size), path)


def list_space_errors(cluster: DevCluster, node: str) -> list[str]:
    """Returns the lines in which node has logged ENOSPC of its file system."""
    return [line[-300:] for line in (cluster.directory / f"logs/{node}.log").read_text().splitlines() if "no space left" in line]
