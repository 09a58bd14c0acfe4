"""While the disk of one node in the control leader's region hangs, no snapshot succeeds, and each attempt pauses all changes.

Trigger: two nodes per region. The file system (ext4 on a loop device) of the hub's node that does not lead the control log is frozen.
Once saves work again, `kivo snapshot create` runs. The control kills that node instead.
Promise: taking a snapshot works with one region down; a whole region includes this node.
Expected: the command succeeds, since every shard has a quorum and serves its clients.
Actual: the freeze of that node's shards goes to the hung replica first, and to another region only after 1 s. The freeze of
the other shards has ended by then, so every attempt fails.
"""

import contextlib
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from devcluster import DevCluster, PromiseBroken, run_script
from hung_disks import find_control_leader, freeze_disk, get_neighbour, move_to_loop_device, wait_for_control_leader

FAILOVER_DURATION = 15
DIRECTORY_COUNT = 8


def measure_saves(directories: list[Path], duration: float) -> float:
    """Saves files in all directories for duration seconds, and returns the time of the slowest."""
    max_duration, deadline = 0.0, time.monotonic() + duration
    while time.monotonic() < deadline:
        for directory in directories:
            start_time = time.monotonic()
            (directory / str(time.monotonic_ns())).write_bytes(b"saved")
            max_duration = max(max_duration, time.monotonic() - start_time)
    return max_duration


def check(is_control: bool) -> None:
    with DevCluster("--nodes-per-region", "2", "--shards", "4") as cluster, contextlib.ExitStack() as cleanup:
        leader = wait_for_control_leader(cluster)
        node = get_neighbour(leader)
        move_to_loop_device(cluster, node, cleanup)
        cleanup.callback(cluster.inject_fault, "kill", "all")
        directories = [cluster.west / f"directory-{index}" for index in range(DIRECTORY_COUNT)]
        for directory in directories:
            directory.mkdir()
        cluster.run_kivo("snapshot", "create", "before")

        if is_control:
            cluster.inject_fault("kill", node)
        else:
            freeze_disk(cluster, node, cleanup)
        measure_saves(directories, FAILOVER_DURATION)
        if find_control_leader(cluster) != leader:
            raise RuntimeError(f"{leader} no longer leads the control log")
        print(f"slowest save before the command: {measure_saves(directories, 5):.2f} s")
        with ThreadPoolExecutor(1) as pool:
            start_time, saves = time.monotonic(), pool.submit(measure_saves, directories, 10)
            result = cluster.run_kivo("snapshot", "create", "during", check=False)
            print(f"the command took {time.monotonic() - start_time:.1f} s; slowest save meanwhile: {saves.result():.2f} s")
        if result.returncode:
            raise PromiseBroken("a snapshot", " ".join(result.stderr.split()))


run_script(check)
