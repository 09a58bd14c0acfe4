"""Trigger: europe's disk is replaced while the east-europe link is down, west relays, and east keeps saving files.
Expected: europe's placement groups finish refilling.
Actual: they stay incomplete until the link returns, because east's change log is read only directly. The control leaves the link up.
"""

import json
import os
import time

from devcluster import DevCluster, PromiseBroken, run_script


def check(is_control: bool) -> None:
    with DevCluster("--shards", "4") as cluster:
        content = os.urandom(1 << 20)
        (cluster.east / "file").write_bytes(content)
        if not is_control:
            cluster.inject_fault("partition", "east-europe")
        cluster.inject_fault("wipe", "europe")
        cluster.inject_fault("start", "europe")
        deadline = time.monotonic() + 90
        while not (status := json.loads(cluster.run_kivo("status", "--json").stdout))["healthy"]:
            if time.monotonic() > deadline:
                raise PromiseBroken("a healthy cluster", str(status["problems"]))
            (cluster.east / "other").write_bytes(os.urandom(1 << 16))
        if (cluster.europe / "file").read_bytes() != content:
            raise PromiseBroken("the saved content", "other bytes")


run_script(check)
