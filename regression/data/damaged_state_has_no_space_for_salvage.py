"""Trigger: west has 400 MiB of metadata in 16 shards, and 250 MiB free. One table of its metadata/state loses its last byte.
With --control west has enough space for a second copy of the state.
Promise: a node with a damaged disk rebuilds by itself.
Expected: the volume is healthy within 90 s, and west has fetched only the damaged shards.
Actual, before the fix: the node moved its state to quarantine/, and copied the readable shards back without freeing anything.
The copy failed with ENOSPC, so the node exited at every start.
"""

import contextlib
import os

from devcluster import DevCluster, PromiseBroken, run_script
from full_disks import ATTRIBUTE_NAMES, MIB, SHORT_ROUND_TRIPS, create_metadata, fill_disk, get_data_directory, list_space_errors, move_to_small_disk
from polling import poll_until

NODE = "west-node-0"
SHARD_COUNT = 16
RECOVERY_TIMEOUT = 90


def check(is_control: bool) -> None:
    with DevCluster("--shards", str(SHARD_COUNT), "--rtt", SHORT_ROUND_TRIPS) as cluster, contextlib.ExitStack() as cleanup:
        paths = create_metadata(cluster.east / "files", 400 * MIB)
        move_to_small_disk(cluster, NODE, cleanup)
        cluster.inject_fault("stop", NODE)
        if not is_control:
            fill_disk(cluster, NODE, 250 * MIB)
        table = max((get_data_directory(cluster, NODE) / "metadata/state").glob("*.sst"), key=lambda path: path.stat().st_size)
        os.truncate(table, table.stat().st_size - 1)
        cluster.run_kivo("dev", "fault", "start", NODE, "--dir", cluster.directory, check=False)

        def is_healthy() -> bool:
            return cluster.run_kivo("status", "--wait-healthy", "2s", check=False).returncode == 0

        has_recovered = poll_until(lambda: list_space_errors(cluster, NODE) or is_healthy(), RECOVERY_TIMEOUT)
        if has_recovered is not True:
            raise PromiseBroken(f"a healthy volume within {RECOVERY_TIMEOUT} s", str(has_recovered or cluster.run_kivo("status", check=False).stdout))
        corrupt_count = (cluster.directory / f"logs/{NODE}.log").read_text().count("the state of a group is corrupt")
        if corrupt_count == 0:
            raise RuntimeError("west has not found the damage")
        if corrupt_count >= SHARD_COUNT:
            raise PromiseBroken("that the readable shards are kept", f"{corrupt_count} corrupt groups")
        for path in paths[::17]:
            if os.getxattr(cluster.west / path.relative_to(cluster.east), ATTRIBUTE_NAMES[0]) != os.getxattr(path, ATTRIBUTE_NAMES[0]):
                raise PromiseBroken(f"equal attributes of {path.name} in both regions", "different ones")


run_script(check)
