"""`kivo rm -r` cannot remove a tree that is more than 4,096 directories deep, although mkdir can create it.

Trigger: a recursive program has nested 4,200 directories. Expected: the command removes the deepest 200, and so leaves a tree within that depth.
Actual: each removal carries its whole path, which the shards refuse with ELOOP. --control nests 200 directories.
--full expects exit status 0 and no tree, as on 4f320e9, which takes minutes.
"""

import itertools
import os
import subprocess
import sys

from devcluster import KIVO, DevCluster, PromiseBroken, run_script

REMOVAL_COUNT = 200


def check_deepest_levels(cluster: DevCluster, depth: int) -> None:
    with subprocess.Popen([KIVO, "rm", "-rv", cluster.west / "d"], stdout=subprocess.PIPE) as removal:
        removal_count = len(list(itertools.islice(removal.stdout, REMOVAL_COUNT)))
        removal.kill()
    if removal_count < REMOVAL_COUNT:
        raise PromiseBroken(f"{REMOVAL_COUNT} removals", str(removal_count))
    descriptor = os.open(cluster.east, os.O_PATH)
    try:
        for _ in range(depth - REMOVAL_COUNT + 1):
            parent, descriptor = descriptor, os.open("d", os.O_PATH, dir_fd=descriptor)
            os.close(parent)
    except FileNotFoundError:
        return
    finally:
        os.close(descriptor)
    raise PromiseBroken(f"at most {depth - REMOVAL_COUNT} levels", "more")


def check(is_control: bool) -> None:
    with DevCluster("--shards", "4", "--rtt", "east-west=1ms,east-europe=1ms,west-europe=1ms") as cluster:
        descriptor = os.open(cluster.east, os.O_PATH)
        depth = 200 if is_control else 4200
        for _ in range(depth):
            os.mkdir("d", dir_fd=descriptor)
            parent, descriptor = descriptor, os.open("d", os.O_PATH, dir_fd=descriptor)
            os.close(parent)
        os.close(descriptor)
        if "--full" not in sys.argv:
            return check_deepest_levels(cluster, depth)
        removal = cluster.run_kivo("rm", "-rq", cluster.west / "d", check=False, timeout=150)
        if removal.returncode != 0:
            raise PromiseBroken("exit status 0", f"{removal.returncode}: {removal.stderr.replace('d/', '')[:300]!r}")
        if remaining := os.listdir(cluster.europe):
            raise PromiseBroken("an empty volume", str(remaining))


run_script(check)
