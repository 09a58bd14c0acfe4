"""Trigger: east and west are short of space, and another program then takes every free byte. Both nodes are killed and started.
With --control that program leaves 100 MiB.
Promise: on a full volume, reads and deletions keep working, and deletions free space.
Expected: the nodes start, a file is read, the others are deleted, and a save then succeeds without the help of an operator.
Actual, before the fix: a node's start hung, because opening a store flushes its write-ahead log.
"""

import contextlib
import errno
import os

from devcluster import DevCluster, PromiseBroken, run_script
from full_disks import MIB, SHORT_ROUND_TRIPS, create_metadata, fill_disk, get_data_directory, get_free_size, list_space_errors
from hung_disks import move_to_loop_device
from polling import poll_until

NODES = ("east-node-0", "west-node-0")
FILE_COUNT, FILE_SIZE = 20, 32 * MIB
RECOVERY_TIMEOUT = 120


def exhaust_disk(cluster: DevCluster, node: str) -> None:
    """Also takes the blocks that ext4 keeps for root."""
    with open(get_data_directory(cluster, node) / "lost+found/runaway-log", "wb") as log:
        size, step = 0, 256 * MIB
        while step >= 4096:
            try:
                os.posix_fallocate(log.fileno(), size, step)
                size += step
            except OSError as error:
                if error.errno != errno.ENOSPC:
                    raise
                step //= 2


def has_ballast(cluster: DevCluster, node: str) -> bool:
    return any(path.stat().st_blocks >= 64 * MIB // 512 for path in get_data_directory(cluster, node).glob("ballast"))


def check(is_control: bool) -> None:
    with DevCluster("--rtt", SHORT_ROUND_TRIPS) as cluster, contextlib.ExitStack() as cleanup:
        for node in NODES:
            move_to_loop_device(cluster, node, cleanup)
        content, paths = os.urandom(FILE_SIZE), [cluster.europe / f"file-{index}" for index in range(FILE_COUNT)]
        for path in paths:
            path.write_bytes(content)
        for node in NODES:
            fill_disk(cluster, node, 800 * MIB)
        # The disks fill gradually, so the nodes have time to react. A version without a ballast never does.
        poll_until(lambda: all(has_ballast(cluster, node) for node in NODES), timeout=30)
        create_metadata(cluster.europe / "unflushed", 6 * MIB)
        for node in NODES:
            cluster.inject_fault("kill", node)
        for node in NODES:
            if is_control:
                cluster.run_command("fallocate", "--length", str(get_free_size(cluster, node) - 100 * MIB), get_data_directory(cluster, node) / "lost+found/log")
            else:
                exhaust_disk(cluster, node)
        for node in NODES:
            if cluster.run_kivo("dev", "fault", "start", node, "--dir", cluster.directory, check=False, timeout=60).returncode != 0:
                raise PromiseBroken(f"that {node} starts", str(list_space_errors(cluster, node)[-1:]))

        def run_until_success(description: str, *command) -> None:
            if not poll_until(lambda: cluster.run_command(*command, check=False, timeout=20).returncode == 0, RECOVERY_TIMEOUT, interval=1):
                free_sizes = [get_free_size(cluster, node) // MIB for node in NODES]
                raise PromiseBroken(description, f"failures for {RECOVERY_TIMEOUT} s, with {free_sizes} MiB free")

        expected_path = cluster.scratch / "expected"
        expected_path.write_bytes(content)
        run_until_success("a read of a saved file", "cmp", expected_path, cluster.west / paths[0].name)
        run_until_success("a deletion", "rm", "-f", *paths)
        run_until_success("a save", "dd", "if=/dev/zero", f"of={cluster.europe}/probe", "count=1", "conv=fsync")


run_script(check)
