"""Trigger: west caches new/job and its daemon is killed. Two healthy mounts then both rename new/job over an existing cur/job.
Expected: one rename succeeds, and the other fails.
Actual: both succeed. Europe's revalidation of the target waits for west's lease, and the source's name history expires meanwhile.
With --control west's daemon is not killed.
"""

import os
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from devcluster import DevCluster, PromiseBroken, run_script

JOB_COUNT = 8


def claim_job(spool: Path) -> bool:
    try:
        os.rename(spool / "new" / "job", spool / "cur" / "job")
    except FileNotFoundError:
        return False
    return True


def check(is_control: bool) -> None:
    with DevCluster("--shards", "4") as cluster, ThreadPoolExecutor(1) as pool:
        spool_names = [f"spool-{index}" for index in range(JOB_COUNT)]
        for spool in (cluster.east / name for name in spool_names):
            (spool / "new").mkdir(parents=True)
            (spool / "cur").mkdir()
            (spool / "new" / "job").write_text("job")
        # The kernel caches names only in directories that have been quiet.
        time.sleep(4)
        double_claim_count = 0
        for name in spool_names:
            east, west, europe = cluster.east / name, cluster.west / name, cluster.europe / name
            # This leaves europe's kernel with an expired entry for the target, and its region with no lease on it.
            (east / "cur" / "job").write_text("first job")
            (europe / "cur" / "job").stat()
            (east / "cur" / "next").write_text("second job")
            os.rename(east / "cur" / "next", east / "cur" / "job")
            (west / "new" / "job").stat()
            for path in ["cur", "new", "new/job"] * 2:
                (europe / path).stat()
            if not is_control:
                cluster.inject_fault("kill", "west-0")
            east_claim = pool.submit(claim_job, east)
            time.sleep(0.005)
            has_europe_claimed = claim_job(europe)
            double_claim_count += east_claim.result(60) and has_europe_claimed
        if double_claim_count:
            raise PromiseBroken("one claimant per job", f"two claimants for {double_claim_count} of {JOB_COUNT} jobs")


run_script(check)
