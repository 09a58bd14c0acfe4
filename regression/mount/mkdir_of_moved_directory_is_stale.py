"""mkdir of an existing directory must fail with EEXIST after one completed rename by another mount.

Trigger: west has a directory open, and east moves it to another parent. West then calls mkdir on the new path, while
other threads on west rename unrelated files between directories. --control omits those renames.
Expected: EEXIST.
"""

import collections
import errno
import os
import random
import time
from concurrent.futures import ThreadPoolExecutor

from devcluster import DevCluster, PromiseBroken, run_script


def rename_files(cluster: DevCluster, index: int, deadline: float) -> None:
    paths = [cluster.west / f"{side}{index}" / "file" for side in ("left", "right")]
    for path in paths:
        path.parent.mkdir()
    paths[0].touch()
    while time.monotonic() < deadline:
        os.rename(*paths)
        paths.reverse()
        time.sleep(random.random() / 5)


def move_directories(cluster: DevCluster, index: int, deadline: float) -> list[str]:
    results: list[str] = []
    for side in ("source", "target"):
        (cluster.east / f"{side}{index}").mkdir()
    while time.monotonic() < deadline:
        source, target = (f"{side}{index}/{len(results)}" for side in ("source", "target"))
        (cluster.east / source).mkdir()
        fd = os.open(cluster.west / source, os.O_RDONLY)
        os.rename(cluster.east / source, cluster.east / target)
        try:
            (cluster.west / target).mkdir()
            results.append("success")
        except OSError as error:
            results.append(errno.errorcode[error.errno])
        os.close(fd)
    return results


def check(is_control: bool) -> None:
    with DevCluster("--shards", "4") as cluster, ThreadPoolExecutor(20) as pool:
        deadline = time.monotonic() + 30
        renamers = [pool.submit(rename_files, cluster, index, deadline) for index in range(0 if is_control else 2)]
        movers = [pool.submit(move_directories, cluster, index, deadline) for index in range(8)]
        results = collections.Counter(result for mover in movers for result in mover.result())
        for renamer in renamers:
            renamer.result()
        print(dict(results))
        if set(results) != {"EEXIST"}:
            raise PromiseBroken("only EEXIST", str(dict(results)))


run_script(check)
