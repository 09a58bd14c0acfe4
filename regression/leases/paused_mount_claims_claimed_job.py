"""Trigger: west's daemon is paused for about 3 s while west and east both rename new/job to cur/job.
Expected: one rename succeeds, and the other fails.
Actual: both succeed. West's kernel finds one inode under both names and returns 0 without a request.
With --control the daemon is not paused.
"""

import os
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from devcluster import DevCluster, PromiseBroken, run_script

ROUND_COUNT = 5


def claim_job(mount: Path, name: str) -> bool:
    try:
        os.rename(mount / "new" / name, mount / "cur" / name)
    except OSError:
        return False
    return True


def check(is_control: bool) -> None:
    with DevCluster("--shards", "4") as cluster, ThreadPoolExecutor(1) as pool:
        (cluster.east / "new").mkdir()
        (cluster.east / "cur").mkdir()
        double_claim_count = 0
        for round_index in range(ROUND_COUNT):
            name = f"job-{round_index}"
            (cluster.east / "new" / name).write_text("job")
            # The kernel caches names only in directories that have been quiet.
            time.sleep(4)
            for _ in range(20):
                (cluster.west / "new").stat()
                (cluster.west / "cur").stat()
                (cluster.west / "new" / name).stat()
            if not is_control:
                cluster.inject_fault("pause", "west-0")
            west_claim = pool.submit(claim_job, cluster.west, name)
            has_east_claimed = claim_job(cluster.east, name)
            if not is_control:
                cluster.inject_fault("resume", "west-0")
            double_claim_count += west_claim.result(60) and has_east_claimed
        if double_claim_count:
            raise PromiseBroken("one claimant per job", f"two claimants for {double_claim_count} of {ROUND_COUNT} jobs")


run_script(check)
