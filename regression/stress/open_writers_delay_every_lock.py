"""With more write-only files open than a client has leases in a shard, every lock on the mount takes seconds.

Trigger: no fault. West keeps 70,000 idle files of one shard open with O_WRONLY, and locks another file.
Expected: after the first few, a lock takes about one round trip.
Actual: refreshAfterLock fetches each open file without a lease, and these leases evict each other because they are not pinned.
--control opens 20,000 files.
"""

import fcntl
import time

from devcluster import DevCluster, PromiseBroken, run_script
from open_writers import open_writers

FILE_COUNT, CONTROL_FILE_COUNT, MAX_SECONDS = 70_000, 20_000, 0.5


def check(is_control: bool) -> None:
    with DevCluster("--shards", "1") as cluster, open_writers(cluster, CONTROL_FILE_COUNT if is_control else FILE_COUNT):
        durations = []
        with open(cluster.west / "lock", "w") as file:
            for _ in range(8):
                start_time = time.monotonic()
                fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
                durations.append(round(time.monotonic() - start_time, 3))
                fcntl.flock(file, fcntl.LOCK_UN)
        print(f"seconds for each lock: {durations}")
        if min(durations) > MAX_SECONDS:
            raise PromiseBroken(f"an uncontended lock within {MAX_SECONDS} s", f"at least {min(durations)} s for each of 8")


run_script(check)
