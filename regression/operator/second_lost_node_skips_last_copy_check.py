"""Trigger: files are saved while europe is cut off. While it catches up, east-node-2 stays down for the out timeout, and its placement groups move.
During their refill, west-node-2 goes down too. Both disks are intact. A low repair_rate stands in for a large volume.
Expected (runbook, "A node is down"): `kivo node remove` waits while saved chunks exist only on the two dead nodes.
Actual: the groups leave west-node-2 without a check, the refills finish, and both nodes are removed. The control kills both at once.
With --restart, both nodes start again instead of being removed, and every chunk must have a copy.
"""

import json
import os
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from devcluster import DevCluster, PromiseBroken, run_script
from polling import wait_until

LOST_NODES = ["east-node-2", "west-node-2"]  # They share placement groups, and no Raft group.


def count_groups(cluster: DevCluster, name: str) -> int:
    return next(node["placement_groups"] for node in json.loads(cluster.run_kivo("node", "list", "--json").stdout) if node["name"] == name)


def check(is_control: bool) -> None:
    with DevCluster("--shards", "1", "--nodes-per-region", "3") as cluster:
        cluster.inject_fault("stop", "all")
        # Without europe, writers use LOST_NODES only once the nodes of the shard are full.
        cluster.write_setting("east-node-0", "capacity", "64MiB")
        for node in ("east-node-0", "east-node-1", "europe-node-2"):
            cluster.write_setting(node, "repair_rate", "64KiB")
        cluster.inject_fault("start", "all")
        cluster.run_kivo("status", "--wait-healthy", "60s")
        cluster.inject_fault("partition", "europe")
        time.sleep(5)
        with ThreadPoolExecutor(8) as pool:
            list(pool.map(lambda index: (cluster.east / f"file-{index}").write_bytes(os.urandom(256 << 10)), range(440)))
        cluster.inject_fault("heal", "europe")
        time.sleep(5)
        cluster.run_kivo("node", "out-timeout", "10s")

        cluster.inject_fault("kill", LOST_NODES[0])
        if not is_control:
            wait_until(lambda: count_groups(cluster, LOST_NODES[0]) == 0, f"{LOST_NODES[0]} has no placement groups", interval=1)
        cluster.inject_fault("kill", LOST_NODES[1])
        time.sleep(15)

        if "--restart" in sys.argv:
            time.sleep(20)
            cluster.inject_fault("start", "all")
            result, is_accepted = "a healthy status", cluster.run_kivo("status", "--wait-healthy", "30s", check=False).returncode == 0
        else:
            result = "the removal of both nodes"
            is_accepted = all(cluster.run_kivo("node", "remove", node, check=False, timeout=40).returncode == 0 for node in LOST_NODES)
        print(cluster.run_kivo("node", "list").stdout, json.loads(cluster.run_kivo("status", "--json", check=False).stdout)["problems"])
        missing_count = json.loads(cluster.run_kivo("fsck", "--json", check=False).stdout)["problem_count"]
        print(f"{result}: {is_accepted}; chunks without a reachable copy: {missing_count}")
        if is_control and not missing_count:
            raise RuntimeError(f"no chunk exists only on {LOST_NODES}")
        if is_accepted and missing_count:
            raise PromiseBroken(f"{result} only if every chunk has a copy elsewhere", f"it with {missing_count} chunks only on {LOST_NODES}")


run_script(check)
