"""Trigger: while europe is down, east and west log 230 MB in one shard, which is more than they keep for it. Both then lose `metadata/state`, and all nodes start.
Expected: a healthy volume. Actual: no disk has the entries that follow europe's state, so the shard stays down. The control keeps west's state.
"""

import json
import os
import shutil
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from devcluster import DevCluster, PromiseBroken, run_script

FILE_COUNT, OVERWRITE_COUNT, VALUE_SIZE = 32, 120, 60_000


def overwrite_attribute(path: Path) -> None:
    for _ in range(OVERWRITE_COUNT):
        os.setxattr(path, "user.value", os.urandom(VALUE_SIZE))


def check(is_control: bool) -> None:
    with DevCluster("--shards", "1") as cluster, ThreadPoolExecutor(FILE_COUNT) as pool:
        paths = [cluster.east / f"file-{index}" for index in range(FILE_COUNT)]
        list(pool.map(Path.touch, paths))
        cluster.inject_fault("kill", "europe")
        list(pool.map(overwrite_attribute, paths))
        for region in ("east", "west"):
            # A stop flushes the state, and a log is truncated only below a flush.
            cluster.inject_fault("stop", region)
            cluster.inject_fault("start", region)
        time.sleep(5)
        cluster.inject_fault("kill", "all")
        for region in ["east"] if is_control else ["east", "west"]:
            shutil.rmtree(cluster.directory / f"nodes/{region}-node-0/data/metadata/state")
        cluster.inject_fault("start", "all")
        status = json.loads(cluster.run_kivo("status", "--json", "--wait-healthy", "30s", check=False).stdout)
        if not status["healthy"]:
            raise PromiseBroken("a healthy volume", str(status["problems"][:3]))


run_script(check)
