"""`kivo rm -r` cannot remove a tree that is more than 4,096 directories deep, although mkdir can create it.

Trigger: a recursive program has nested 4,200 directories. Expected: exit status 0 and no tree, as on 4f320e9.
Actual: each removal carries its whole path, which the shards refuse with ELOOP. --control nests 200 directories.
"""

import os

from devcluster import DevCluster, PromiseBroken, run_script


def check(is_control: bool) -> None:
    with DevCluster("--shards", "4", "--rtt", "east-west=1ms,east-europe=1ms,west-europe=1ms") as cluster:
        descriptor = os.open(cluster.east, os.O_PATH)
        for _ in range(200 if is_control else 4200):
            os.mkdir("d", dir_fd=descriptor)
            parent, descriptor = descriptor, os.open("d", os.O_PATH, dir_fd=descriptor)
            os.close(parent)
        os.close(descriptor)
        removal = cluster.run_kivo("rm", "-rq", cluster.west / "d", check=False, timeout=150)
        if removal.returncode != 0:
            raise PromiseBroken("exit status 0", f"{removal.returncode}: {removal.stderr.replace('d/', '')[:300]!r}")
        if remaining := os.listdir(cluster.europe):
            raise PromiseBroken("an empty volume", str(remaining))


run_script(check)
