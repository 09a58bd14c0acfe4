"""Trigger: east's node sends 3 s late. An operator in east sets a quota, which succeeds through another node. Then an operator
in west raises that quota.
Expected: the later command's result stays (only a call over the quota fails).
Actual: the first command's hedged copy arrives, and lowers the quota again.
With --control the second command starts after the delayed messages have arrived.
"""

import json
import time
from pathlib import Path

from devcluster import DevCluster, PromiseBroken, run_script
from polling import wait_until

DELAY_SECONDS = 3


def write_admin_config(cluster: DevCluster, region: str) -> Path:
    """Returns a copy of admin.yaml for an operator in region."""
    lines = [line for line in (cluster.directory / "admin.yaml").read_text().splitlines() if not line.startswith("region:")]
    (path := cluster.directory / f"admin-{region}.yaml").write_text("\n".join([*lines, f"region: {region}", ""]))
    return path


def check(is_control: bool) -> None:
    with DevCluster("--shards", "4", "--rtt", "east-west=30ms,west-europe=40ms,east-europe=80ms") as cluster:
        wait_until(lambda: "west (hub)" in cluster.run_kivo("status").stdout, "west is the hub", interval=1)
        (cluster.west / "blog").mkdir()
        cluster.run_kivo("tenant", "create", "blog", "/blog")
        east_config, west_config = write_admin_config(cluster, "east"), write_admin_config(cluster, "west")
        time.sleep(5)  # The hub leads the logs.
        cluster.inject_fault("delay", "east-node-0>*", f"{DELAY_SECONDS}s")
        time.sleep(4 * DELAY_SECONDS)  # The delayed links count as working again.
        cluster.run_kivo("quota", "set", "/blog", "--size", "1MiB", "--config", east_config)
        if is_control:
            time.sleep(DELAY_SECONDS + 2)
        cluster.run_kivo("quota", "set", "/blog", "--size", "1GiB", "--config", west_config)
        time.sleep(DELAY_SECONDS + 2)  # The delayed messages arrive.
        (tenant,) = json.loads(cluster.run_kivo("quota", "list", "--json", "--config", west_config).stdout)
        if tenant["limit_bytes"] != 1 << 30:
            raise PromiseBroken(f"a limit of {1 << 30} bytes", str(tenant["limit_bytes"]))


run_script(check)
