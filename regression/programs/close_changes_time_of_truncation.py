"""close changes the ctime that fstat has shown after a truncation or a change of attributes without data.

Trigger: ftruncate, or O_TRUNC with futimens; then fstat and close. There is no fault.
Expected: every mount shows that ctime afterwards. --control calls fsync before the fstat.
"""

import os

from devcluster import DevCluster, PromiseBroken, run_script

CHANGES = {
    "ftruncate": (0, lambda descriptor: os.ftruncate(descriptor, 1)),
    "futimens": (os.O_TRUNC, lambda descriptor: os.utime(descriptor, (1, 1))),
}


def check(is_control: bool) -> None:
    with DevCluster("--shards", "1") as cluster:
        for name, (flags, change) in CHANGES.items():
            (cluster.east / name).write_text("old")
            descriptor = os.open(cluster.east / name, os.O_WRONLY | flags)
            change(descriptor)
            if is_control:
                os.fsync(descriptor)
            # The reply to a permission check must not serve the next stat.
            os.access(cluster.east / name, os.R_OK)
            shown_time = os.fstat(descriptor).st_ctime_ns
            os.close(descriptor)
            for mount in (cluster.east, cluster.west):
                if (saved_time := (mount / name).stat().st_ctime_ns) != shown_time:
                    raise PromiseBroken(f"the ctime that fstat showed after {name}", f"a difference of {saved_time - shown_time} ns")


run_script(check)
