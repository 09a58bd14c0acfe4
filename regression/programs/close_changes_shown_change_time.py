"""close changes the ctime that fstat has just shown, so git takes files that it has checked out for modified.

Trigger: write, fstat and close, as every git checkout does. There is no fault.
Expected: every mount shows that ctime afterwards. --control calls fsync before the fstat.
"""

import os

from devcluster import DevCluster, PromiseBroken, run_script

SAMPLE_COUNT = 20


def check(is_control: bool) -> None:
    with DevCluster("--shards", "4") as cluster:
        for attempt in range(SAMPLE_COUNT):
            name = f"file-{attempt}"
            descriptor = os.open(cluster.east / name, os.O_WRONLY | os.O_CREAT | os.O_EXCL)
            os.write(descriptor, os.urandom(100_000 if attempt % 2 else 100))
            if is_control:
                os.fsync(descriptor)
            shown_time = os.fstat(descriptor).st_ctime_ns
            os.close(descriptor)
            for mount in (cluster.east, cluster.west):
                if (saved_time := (mount / name).stat().st_ctime_ns) != shown_time:
                    raise PromiseBroken("the ctime that fstat showed", f"a difference of {saved_time - shown_time} ns")


run_script(check)
