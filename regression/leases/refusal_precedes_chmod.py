"""Trigger: traffic to europe-0, which has cached a directory, is delayed by 700 ms. A user's mkdir in that directory passes the check of
west's kernel, and reaches the log after east's chmod 700.
Expected: once the mkdir has failed with EACCES, the same user's stat below the directory fails in europe too, because the volume is linearizable.
The control does not delay europe-0.
"""

import ctypes
import os
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from devcluster import DevCluster, PromiseBroken, run_script

USER_ID = 60001
ROUND_COUNT = 3
MAX_ATTEMPT_COUNT = 12


def is_permitted(function: Callable[[Path], object], path: Path) -> bool:
    """Calls function with the file system user ID USER_ID, which applies only to the calling thread."""
    libc = ctypes.CDLL(None)
    libc.setfsuid(USER_ID)
    try:
        function(path)
        return True
    except PermissionError:
        return False
    finally:
        libc.setfsuid(0)


def race_mkdir_with_chmod(cluster: DevCluster, name: str, is_control: bool) -> bool:
    """Reports whether the mkdir was refused."""
    directory = cluster.east / name
    directory.mkdir()
    (directory / "file").touch()
    directory.chmod(0o777)
    for index in range(5):
        # Writes prevent a lease of the whole subtree, whose loss every answer below it awaits.
        (directory / f"busy{index}").touch()
        for mount in cluster.europe, cluster.west:
            is_permitted(os.stat, mount / name / "file")
        os.path.exists(cluster.west / name / "new")
    cluster.inject_fault("delay", "west-0>*", "200ms")
    if not is_control:
        cluster.inject_fault("delay", "*>europe-0", "700ms")
    with ThreadPoolExecutor() as executor:
        mkdir = executor.submit(is_permitted, os.mkdir, cluster.west / name / "new")
        time.sleep(0.05)
        chmod = executor.submit(directory.chmod, 0o700)
        is_refused = not mkdir.result()
        if is_refused and is_permitted(os.stat, cluster.europe / name / "file"):
            raise PromiseBroken("EACCES from stat in europe after EACCES from mkdir in west", "success")
        chmod.result()
    cluster.inject_fault("heal", "all")
    return is_refused


def check(is_control: bool) -> None:
    with DevCluster("--shards", "1") as cluster:
        refusal_count = 0
        for attempt in range(MAX_ATTEMPT_COUNT):
            refusal_count += race_mkdir_with_chmod(cluster, f"directory{attempt}", is_control)
            if refusal_count == ROUND_COUNT:
                return
        raise RuntimeError(f"only {refusal_count} of {MAX_ATTEMPT_COUNT} mkdir calls were refused")


run_script(check)
