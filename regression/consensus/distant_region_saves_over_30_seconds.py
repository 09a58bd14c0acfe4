"""Trigger: europe's links gain 2 s in each direction, and its mount then saves a new file of 300 KB.
Expected: the save ends within 30 s. Actual: it takes longer, because each step is a round trip. The control adds no delay.
"""

import os
from concurrent.futures import ThreadPoolExecutor, wait

from devcluster import DevCluster, PromiseBroken, run_script

TIMEOUT = 30


def check(is_control: bool) -> None:
    with DevCluster("--shards", "4") as cluster:
        if not is_control:
            cluster.inject_fault("delay", "europe", "2s")
        save = ThreadPoolExecutor().submit((cluster.europe / "file").write_bytes, os.urandom(300_000))
        failure = save.exception() if wait([save], TIMEOUT).done else "no result"
        cluster.inject_fault("heal", "all")
        wait([save], TIMEOUT)
        if failure:
            raise PromiseBroken(f"a save within {TIMEOUT} s", str(failure))


run_script(check)
