"""While one shard commits slowly, every snapshot pauses the other shards for a whole freeze, and fails.

Trigger: two nodes per region. Each sync of the three nodes that have no control replica takes 0.6 s, so their shard needs over 1 s for a commit.
Expected: `kivo snapshot create` succeeds, since every shard has a quorum and serves its clients. The control slows no disk.
Actual: all shards are frozen at once, and the freeze of the fast ones ends before the slow one has answered.
"""

import contextlib
import time

from devcluster import DevCluster, PromiseBroken, run_script
from hung_disks import get_neighbour, wait_for_control_leader
from slow_disk import delay_syncs

SYNC_DELAY_MICROSECONDS = 600_000


def check(is_control: bool) -> None:
    with DevCluster("--nodes-per-region", "2", "--shards", "2") as cluster, contextlib.ExitStack() as cleanup:
        neighbour = get_neighbour(wait_for_control_leader(cluster))
        cluster.run_kivo("snapshot", "create", "before")
        for region in () if is_control else ("east", "west", "europe"):
            tracer = delay_syncs(cluster, neighbour.replace("east", region), SYNC_DELAY_MICROSECONDS)
            cleanup.callback(tracer.wait)
            cleanup.callback(tracer.terminate)
        for index in range(2):
            start_time = time.monotonic()
            result = cluster.run_kivo("snapshot", "create", f"during-{index}", check=False)
            print(f"the command took {time.monotonic() - start_time:.1f} s")
            if result.returncode:
                raise PromiseBroken("a snapshot", " ".join(result.stderr.split()))


run_script(check)
