"""Trigger: west's disk is full, 400 MiB of it one shard's state. West is stopped, and misses more of the log than the others keep.
With --control west has enough space for a second copy of the state.
Promise: a returning region catches up by itself.
Expected: the volume is healthy within 90 s, and no write of west fails for lack of space.
Actual, before the fix: west staged the Raft snapshot beside its old state until its disk was full, and then failed or exited, again and again.
"""

import contextlib
import os

from devcluster import DevCluster, PromiseBroken, run_script
from full_disks import ATTRIBUTE_NAMES, MIB, SHORT_ROUND_TRIPS, create_metadata, fill_disk, list_space_errors, move_to_small_disk, write_attributes
from polling import poll_until, wait_until

NODE = "west-node-0"
RECOVERY_TIMEOUT = 90


def check(is_control: bool) -> None:
    with DevCluster("--shards", "1", "--rtt", SHORT_ROUND_TRIPS) as cluster, contextlib.ExitStack() as cleanup:
        paths = create_metadata(cluster.east / "files", 400 * MIB)
        move_to_small_disk(cluster, NODE, cleanup)
        cluster.inject_fault("stop", NODE)
        if not is_control:
            fill_disk(cluster, NODE, 200 * MIB)
        # A group keeps 128 MiB of log for a replica that is down. A stop flushes the state, below which the log is truncated.
        write_attributes(paths[: len(paths) * 2 // 5])
        for node in ("europe-node-0", "east-node-0"):
            cluster.inject_fault("stop", node)
            cluster.inject_fault("start", node)
            wait_until(lambda: 0 < cluster.sum_metric(node, "kivo_raft_log_bytes") < 128 * MIB, f"{node} has truncated its log", interval=0.2)
        cluster.inject_fault("start", NODE)

        def is_healthy() -> bool:
            return cluster.run_kivo("status", "--wait-healthy", "2s", check=False).returncode == 0

        has_recovered = poll_until(lambda: list_space_errors(cluster, "east-node-0") + list_space_errors(cluster, NODE) or is_healthy(), RECOVERY_TIMEOUT)
        if has_recovered is not True:
            raise PromiseBroken(f"a healthy volume within {RECOVERY_TIMEOUT} s", str(has_recovered or cluster.run_kivo("status", check=False).stdout))
        if "installed snapshot" not in (cluster.directory / f"logs/{NODE}.log").read_text():
            raise RuntimeError("west has caught up without a snapshot")
        for path in paths[::50]:
            if os.getxattr(cluster.west / path.relative_to(cluster.east), ATTRIBUTE_NAMES[0]) != os.getxattr(path, ATTRIBUTE_NAMES[0]):
                raise PromiseBroken(f"equal attributes of {path.name} in both regions", "different ones")


run_script(check)
