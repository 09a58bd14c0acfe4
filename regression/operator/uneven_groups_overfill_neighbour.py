"""Trigger: with two nodes per region, files are saved while a node of europe is down, so the placement groups differ in size.
The volume becomes healthy again, and is 57% full. Later a node of west is down for the out timeout.
Expected (CHANGELOG): "The data of a lost node no longer overfills its neighbours", so saves keep working.
Actual: the planner takes the least mean of any node for the size of every group, and moves all of them. The neighbour fills up,
and every save from every region fails with ENOSPC. The control saves the same files without the first outage.
"""

import errno
import json
import os
import time
from concurrent.futures import ThreadPoolExecutor

from devcluster import DevCluster, PromiseBroken, run_script
from polling import wait_until

FILE_SIZE = 256 << 10
PROBE_SIZE = 16 << 10
PROBE_COUNT = 20


def save_files(cluster: DevCluster, prefix: str, count: int, size: int) -> int:
    """Returns the number of saves that failed with ENOSPC."""

    def is_save_refused(index: int) -> bool:
        try:
            (cluster.east / f"{prefix}-{index}").write_bytes(os.urandom(size))
        except OSError as error:
            if error.errno != errno.ENOSPC:
                raise
            return True
        return False

    with ThreadPoolExecutor(8) as pool:
        return sum(pool.map(is_save_refused, range(count)))


def list_west_nodes(cluster: DevCluster) -> dict[str, tuple[str, int]]:
    nodes = json.loads(cluster.run_kivo("node", "list", "--json").stdout)
    return {node["name"]: (node["state"], node["placement_groups"]) for node in nodes if node["region"] == "west"}


def check(is_control: bool) -> None:
    with DevCluster("--shards", "4", "--nodes-per-region", "2", "--capacity", "128MiB") as cluster:
        refused_count = save_files(cluster, "first", 220, FILE_SIZE)
        if not is_control:
            cluster.inject_fault("kill", "europe-node-0")
            time.sleep(5)
        if refused_count := refused_count + save_files(cluster, "second", 300, FILE_SIZE):
            raise RuntimeError(f"{refused_count} saves failed during the setup")
        cluster.inject_fault("start", "europe-node-0")
        cluster.run_kivo("status", "--wait-healthy", "60s")

        cluster.run_kivo("node", "out-timeout", "10s")
        cluster.inject_fault("kill", "west-node-1")
        wait_until(lambda: list_west_nodes(cluster)["west-node-1"][0] == "out", "west-node-1 is out", interval=1)
        time.sleep(15)
        if refused_count := save_files(cluster, "probe", PROBE_COUNT, PROBE_SIZE):
            raise PromiseBroken(f"{PROBE_COUNT} successful saves", f"{refused_count} times ENOSPC with {list_west_nodes(cluster)}")


run_script(check)
