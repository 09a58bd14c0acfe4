"""Trigger: with three nodes per region, files are saved while europe is down. While it catches up, one node of east and one of west
stay down for the out timeout, with intact disks. A low repair_rate stands in for a large volume.
Expected: `kivo status` is not healthy while saved chunks exist only on those two nodes.
With --remove: `kivo node remove` does not finish for both of them.
Actual: their placement groups refill from europe's incomplete copy, and count as complete. The status is "HEALTHY: everything has
three current copies", and both nodes are removed. The control lets europe catch up first.
"""

import json
import os
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from devcluster import DevCluster, PromiseBroken, run_script

FILE_COUNT = 440
FILE_SIZE = 256 << 10
DOWN_NODES = ["east-node-2", "west-node-2"]  # They share placement groups, and no Raft group.


def set_europe_repair_rate(cluster: DevCluster, rate: str) -> None:
    for path in cluster.directory.glob("nodes/europe-*/node.yaml"):
        lines = [line for line in path.read_text().splitlines() if not line.startswith("repair_rate:")]
        path.write_text("\n".join([*lines, f"repair_rate: {rate}", ""]))


def check(is_control: bool) -> None:
    with DevCluster("--shards", "1", "--nodes-per-region", "3") as cluster:
        cluster.run_kivo("node", "out-timeout", "10s")
        # Without europe, writers use DOWN_NODES only once the nodes of the shard are full.
        cluster.restart_with_setting("east-node-0", "capacity", "64MiB")
        cluster.inject_fault("stop", "europe")
        with ThreadPoolExecutor(8) as pool:
            list(pool.map(lambda index: (cluster.east / f"file-{index}").write_bytes(os.urandom(FILE_SIZE)), range(FILE_COUNT)))
        set_europe_repair_rate(cluster, "100MiB" if is_control else "64KiB")
        cluster.inject_fault("start", "europe")
        time.sleep(5)
        if is_control:
            cluster.run_kivo("status", "--wait-healthy", "60s")

        for name in DOWN_NODES:
            cluster.inject_fault("kill", name)
        time.sleep(25)
        set_europe_repair_rate(cluster, "100MiB")
        cluster.inject_fault("stop", "europe")
        cluster.inject_fault("start", "europe")
        time.sleep(8)

        if "--remove" in sys.argv:
            result = "the removal of both nodes"
            is_accepted = all(cluster.run_kivo("node", "remove", name, check=False, timeout=30).returncode == 0 for name in DOWN_NODES)
        else:
            result = "a healthy status"
            is_accepted = cluster.run_kivo("status", "--wait-healthy", "20s", check=False).returncode == 0
        missing_count = json.loads(cluster.run_kivo("fsck", "--json", check=False).stdout)["problem_count"]
        print(f"{result}: {is_accepted}; chunks without a reachable copy: {missing_count}")
        if not is_control and not missing_count:
            raise RuntimeError(f"no chunk exists only on {DOWN_NODES}")
        if is_accepted and missing_count:
            raise PromiseBroken(f"{result} only if every chunk has a copy elsewhere", f"it with {missing_count} chunks only on {DOWN_NODES}")


run_script(check)
