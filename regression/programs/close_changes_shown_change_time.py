"""close changes the ctime that fstat has just shown, so git takes files that it has checked out for modified.

Trigger: write, fstat and close, as every git checkout does. There is no fault.
Expected: every mount shows that ctime afterwards. --control calls fsync before the fstat.
"""

import os
import time

from devcluster import DevCluster, PromiseBroken, run_script

SAMPLE_COUNT = 20
ATTEMPT_COUNT = 300
# A slower commit gets a new ctime, for incremental backups.
MAX_COMMIT_DELAY_SECONDS = 0.25


def check(is_control: bool) -> None:
    with DevCluster("--shards", "4") as cluster:
        sample_count = 0
        for attempt in range(ATTEMPT_COUNT):
            name = f"file-{attempt}"
            descriptor = os.open(cluster.east / name, os.O_WRONLY | os.O_CREAT | os.O_EXCL)
            start_time = time.monotonic()
            os.write(descriptor, os.urandom(100_000 if attempt % 2 else 100))
            if is_control:
                os.fsync(descriptor)
            shown_time = os.fstat(descriptor).st_ctime_ns
            os.close(descriptor)
            if time.monotonic() - start_time >= MAX_COMMIT_DELAY_SECONDS:
                continue
            for mount in (cluster.east, cluster.west):
                if (saved_time := (mount / name).stat().st_ctime_ns) != shown_time:
                    raise PromiseBroken("the ctime that fstat showed", f"a difference of {saved_time - shown_time} ns")
            sample_count += 1
            if sample_count == SAMPLE_COUNT:
                return
        raise RuntimeError(f"only {sample_count} of {ATTEMPT_COUNT} saves took under {MAX_COMMIT_DELAY_SECONDS} s")


run_script(check)
