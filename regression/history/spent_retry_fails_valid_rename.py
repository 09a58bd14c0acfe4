"""After one refused rename, a thread's valid directory renames fail with EINVAL for a minute.

Trigger: no fault. Europe has O_PATH descriptors of `outer-0/inner` and `outer-1/inner`. East moves the first to `outer-0/middle/inner`, and the
second out of `outer-1`. Europe moves `outer-0` into its `inner`, which rightly fails with EINVAL, and 3 s later `outer-1` into its former `inner`.
Promise: POSIX rename. docs/reference/kernel-limits.md allows EINVAL only for an existing target, a hidden caller or a mount without CAP_SYS_ADMIN.
Expected: the second rename succeeds.
Control: another thread makes the first rename.
"""

import errno
import os
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from devcluster import DevCluster, PromiseBroken, run_script


def move_directory(source: Path, target_descriptor: int) -> str:
    try:
        os.rename(source, "outer", dst_dir_fd=target_descriptor)
    except OSError as error:
        return errno.errorcode[error.errno]
    return "success"


def check(is_control: bool) -> None:
    with DevCluster("--shards", "4") as cluster, ThreadPoolExecutor(1) as pool:
        for name in ("outer-0/inner", "outer-0/middle", "outer-1/inner"):
            (cluster.east / name).mkdir(parents=True)
        descriptors = [os.open(cluster.europe / f"outer-{index}/inner", os.O_PATH) for index in range(2)]
        os.rename(cluster.east / "outer-0/inner", cluster.east / "outer-0/middle/inner")
        os.rename(cluster.east / "outer-1/inner", cluster.east / "inner")
        arguments = (cluster.europe / "outer-0", descriptors[0])
        result = pool.submit(move_directory, *arguments).result(60) if is_control else move_directory(*arguments)
        if result != "EINVAL":
            raise RuntimeError(f"the move of a directory below itself gave {result}")
        time.sleep(3)
        result = move_directory(cluster.europe / "outer-1", descriptors[1])
        for descriptor in descriptors:
            os.close(descriptor)
        if result != "success":
            raise PromiseBroken("the valid rename to succeed", result)


run_script(check)
