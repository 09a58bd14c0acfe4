"""Trigger: with no fault, four mounts rename new/job over an existing cur/job at once. One kernel caches the source.
Expected: one rename succeeds, and the others fail with ENOENT.
Actual: up to three succeed. The cached name delays the release by 1 s, and the other mounts' name history expires meanwhile.
With --control the mount whose kernel caches the source does not take part.
"""

import contextlib
import os
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from devcluster import DevCluster, PromiseBroken, run_script

JOB_COUNT = 30


def claim_job(spool: Path) -> bool:
    try:
        os.rename(spool / "new" / "job", spool / "cur" / "job")
    except FileNotFoundError:
        return False
    return True


def check(is_control: bool) -> None:
    with DevCluster("--shards", "4", "--mounts-per-region", "2") as cluster, ThreadPoolExecutor(4) as pool:
        spool_names = [f"spool-{index}" for index in range(JOB_COUNT)]
        for spool in (cluster.east / name for name in spool_names):
            (spool / "new" / "batch" / "part").mkdir(parents=True)
            (spool / "cur").mkdir()
            (spool / "new" / "job").write_text("job")
        # The kernel caches names only in directories that have been quiet.
        time.sleep(4)
        winner_counts = []
        for name in spool_names:
            east, caching = cluster.east / name, cluster.europe / name
            others = [cluster.get_mount(mount_name) / name for mount_name in ("west-1", "europe-1")]
            # After any attempt to change new/, a mount gives its names no kernel timeout for 2 s.
            for spool in others:
                with contextlib.suppress(OSError):
                    (spool / "new" / "batch").rmdir()
            # This leaves each kernel with an expired entry for the target, and its region with no lease on it.
            (east / "cur" / "job").write_text("first job")
            for spool in [caching, *others]:
                (spool / "cur" / "job").stat()
            (east / "cur" / "next").write_text("second job")
            os.rename(east / "cur" / "next", east / "cur" / "job")
            for spool in [*others, caching] * 2:
                (spool / "cur").stat()
                (spool / "new").stat()
            claimants = [east, *others] if is_control else [east, caching, *others]
            winner_counts.append(sum(pool.map(claim_job, claimants)))
        if any(count != 1 for count in winner_counts):
            raise PromiseBroken("one successful rename per job", f"these counts: {winner_counts}")


run_script(check)
