"""Trigger: all nodes start with a `chunks/` that is older than their metadata, and nobody reads the files that were saved in between.
Expected: on a volume of one file, `kivo status` reports the loss within two minutes.
Actual: it stays HEALTHY for ten. The control keeps the current directories.
"""

import json
import os
import shutil
import time

from devcluster import DevCluster, PromiseBroken, run_script


def check(is_control: bool) -> None:
    with DevCluster("--shards", "4") as cluster:
        cluster.inject_fault("stop", "all")
        stores = list(cluster.directory.glob("nodes/*/data/chunks"))
        copies = [shutil.copytree(store, cluster.scratch / f"chunks-{index}") for index, store in enumerate(stores)]
        cluster.inject_fault("start", "all")
        cluster.run_kivo("status", "--wait-healthy", "60s")
        (cluster.east / "file").write_bytes(os.urandom(1 << 20))
        time.sleep(2)
        cluster.inject_fault("stop", "all")
        for store, copy in [] if is_control else zip(stores, copies):
            shutil.rmtree(store)
            copy.rename(store)
        cluster.inject_fault("start", "all")
        deadline, is_reported = time.monotonic() + (45 if is_control else 120), False
        while not is_reported and time.monotonic() < deadline:
            time.sleep(2)
            is_reported = "no reachable copy" in str(json.loads(cluster.run_kivo("status", "--json").stdout)["problems"])
        if is_reported == is_control:
            raise PromiseBroken(f"is_reported={not is_control}", f"is_reported={is_reported}")


run_script(check)
