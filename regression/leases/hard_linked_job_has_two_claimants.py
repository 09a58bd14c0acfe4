"""Trigger: with no fault, europe stats a job and its two other hard links, then europe and east both rename new/job to cur/job.
Expected: one rename succeeds, and the other fails.
Actual: both succeed. The daemon remembers two names per inode, so the kernel gets one inode for source and target.
With --control the job has one other hard link.
"""

import os
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from devcluster import DevCluster, PromiseBroken, run_script

JOB_COUNT = 20


def claim_job(spool: Path) -> bool:
    try:
        os.rename(spool / "new" / "job", spool / "cur" / "job")
    except FileNotFoundError:
        return False
    return True


def check(is_control: bool) -> None:
    with DevCluster("--shards", "4") as cluster, ThreadPoolExecutor(1) as pool:
        link_names = ["archive-link"] if is_control else ["archive-link", "index-link"]
        spool_names = [f"spool-{index}" for index in range(JOB_COUNT)]
        for spool in (cluster.east / name for name in spool_names):
            (spool / "new").mkdir(parents=True)
            (spool / "cur").mkdir()
            (spool / "new" / "job").write_text("job")
            for link_name in link_names:
                os.link(spool / "new" / "job", spool / link_name)
        # The kernel caches names only in directories that have been quiet.
        time.sleep(4)
        double_claim_count = 0
        for name in spool_names:
            # Recent changes keep europe from leasing cur/, so its lookup of the target takes a round trip.
            for earlier_name in ("first-job", "second-job"):
                (cluster.east / name / "cur" / earlier_name).write_text("job")
            for path in ["cur", "new", "new/job", *link_names] * 2:
                (cluster.europe / name / path).stat()
            east_claim = pool.submit(claim_job, cluster.east / name)
            time.sleep(0.005)
            has_europe_claimed = claim_job(cluster.europe / name)
            double_claim_count += east_claim.result(60) and has_europe_claimed
        if double_claim_count:
            raise PromiseBroken("one claimant per job", f"two claimants for {double_claim_count} of {JOB_COUNT} jobs")


run_script(check)
