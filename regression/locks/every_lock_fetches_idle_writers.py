"""Trigger: west keeps more idle files of one shard open with O_WRONLY than it may have unpinned leases there, and locks another file.
Expected: once the first locks have refreshed those files, a lock sends no request for them.
Actual: their leases evict each other, so every lock fetches thousands. The control opens 1,000 files.
"""

import fcntl

from devcluster import DevCluster, PromiseBroken, run_script
from open_writers import open_writers

FILE_COUNT, CONTROL_FILE_COUNT = 36_000, 1_000
# A lock may leave up to 256 files unpinned. The loss of a lease on a busy machine makes one lock refresh all files.
MAX_REQUEST_COUNT, LOCK_COUNT = 1_000, 8


def check(is_control: bool) -> None:
    with DevCluster("--shards", "1") as cluster, open_writers(cluster, CONTROL_FILE_COUNT if is_control else FILE_COUNT):
        request_counts = []
        with open(cluster.west / "lock", "w") as file:
            for _ in range(LOCK_COUNT):
                start_count = cluster.sum_metric("west-0", "kivo_client_metadata_requests_total")
                fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
                fcntl.flock(file, fcntl.LOCK_UN)
                request_counts.append(cluster.sum_metric("west-0", "kivo_client_metadata_requests_total") - start_count)
        print(f"requests for each lock: {request_counts}")
        if min(request_counts) > MAX_REQUEST_COUNT:
            raise PromiseBroken(f"a lock with at most {MAX_REQUEST_COUNT} requests", f"{request_counts}")


run_script(check)
