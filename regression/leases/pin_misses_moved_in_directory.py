"""Trigger: a directory and a file of another shard are renamed into a directory, which is then pinned to europe. Another file follows later.
Expected: everything below the pinned directory is owned by europe after about 1 s; this allows 20 s.
Actual: both stay unpinned at the hub, because an inode whose parent is in another shard follows only if it has a record.
With --control they come from the pinned directory's own shard.
"""

import json
import os
import time
from pathlib import Path

from devcluster import DevCluster, PromiseBroken, run_script

SHARD_SHIFT = 56


def wait_until_pinned(cluster: DevCluster, site: Path, names: list[str]) -> None:
    deadline = time.monotonic() + 20
    while True:
        reports = {name: json.loads(cluster.run_kivo("owner", site / name, "--json").stdout) for name in names}
        owners = {name: (report["owner_region"], report["pinned"]) for name, report in reports.items()}
        if all(owner == ("europe", True) for owner in owners.values()):
            return
        if time.monotonic() > deadline:
            raise PromiseBroken("owner europe and pinned", f"{owners} after 20 s")
        time.sleep(1)


def check(is_control: bool) -> None:
    with DevCluster("--shards", "4") as cluster:
        site = cluster.europe / "site"
        site.mkdir()
        # Numeric names are spread over the shards.
        for number in range(10, 100):
            staging = cluster.europe / "staging" / str(number)
            staging.mkdir(parents=True)
            if (staging.stat().st_ino >> SHARD_SHIFT == site.stat().st_ino >> SHARD_SHIFT) == is_control:
                break
        else:
            raise RuntimeError("no staging directory has the required shard")
        (staging / "release").mkdir()
        (staging / "index.html").write_text("page")
        names = ["release", "index.html"]
        for name in names:
            os.rename(staging / name, site / name)
        cluster.run_kivo("owner", "pin", site, "europe")
        wait_until_pinned(cluster, site, names)
        time.sleep(3)
        (staging / "later.html").write_text("page")
        os.rename(staging / "later.html", site / "later.html")
        wait_until_pinned(cluster, site, [*names, "later.html"])


run_script(check)
