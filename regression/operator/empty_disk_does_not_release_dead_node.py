"""Trigger: files are saved while europe is cut off. While it catches up, east-node-2 and west-node-2 die for good. As the runbook says,
west-node-2 starts on an empty disk, and east-node-2 is removed. A low repair_rate stands in for a large volume until both have died.
Expected (runbook, "A node is down"): "their removal waits until one of them starts. An empty disk will do, and gives up the chunks that only those two had".
Actual: the removal and the refill wait for each other indefinitely. The control starts west-node-2 on its own disk.
"""

import json
import os
import time
from concurrent.futures import ThreadPoolExecutor

from devcluster import DevCluster, PromiseBroken, run_script

DEAD_NODE, WIPED_NODE = "east-node-2", "west-node-2"  # They share placement groups, and no Raft group.
REMOVAL_TIMEOUT_SECONDS = 75


def check(is_control: bool) -> None:
    with DevCluster("--shards", "1", "--nodes-per-region", "3") as cluster:
        cluster.inject_fault("stop", "all")
        paths = {node: cluster.directory / f"nodes/{node}/node.yaml" for node in ("east-node-0", "europe-node-2")}
        original_settings = {node: path.read_text() for node, path in paths.items()}
        # Without europe, writers use nodes without a shard only once those of the shard are full.
        cluster.write_setting("east-node-0", "capacity", "64MiB")
        cluster.write_setting("europe-node-2", "repair_rate", "64KiB")
        cluster.inject_fault("start", "all")
        cluster.run_kivo("status", "--wait-healthy", "60s")
        cluster.inject_fault("partition", "europe")
        time.sleep(5)
        with ThreadPoolExecutor(8) as pool:
            list(pool.map(lambda index: (cluster.east / f"file-{index}").write_bytes(os.urandom(256 << 10)), range(440)))
        cluster.inject_fault("heal", "europe")
        time.sleep(5)
        for node in (DEAD_NODE, WIPED_NODE):
            cluster.inject_fault("kill", node)
        for node, path in paths.items():
            cluster.inject_fault("stop", node)
            path.write_text(original_settings[node])
            cluster.inject_fault("start", node)
        time.sleep(5)
        missing_count = json.loads(cluster.run_kivo("fsck", "--json", check=False).stdout)["problem_count"]
        print(f"chunks without a reachable copy: {missing_count}")
        if not missing_count:
            raise RuntimeError(f"no chunk exists only on {DEAD_NODE} and {WIPED_NODE}")

        if not is_control:
            cluster.inject_fault("wipe", WIPED_NODE)
        cluster.inject_fault("start", WIPED_NODE)
        start = time.monotonic()
        result = cluster.run_kivo("node", "remove", DEAD_NODE, check=False, timeout=REMOVAL_TIMEOUT_SECONDS)
        print(f"removal: status {result.returncode} after {time.monotonic() - start:.0f} s")
        print(cluster.run_kivo("node", "list").stdout, json.loads(cluster.run_kivo("status", "--json", check=False).stdout)["problems"])
        print(*[line for path in cluster.directory.glob("logs/*-node-*.log") for line in path.read_text().splitlines() if "placement groups stay" in line][-2:], sep="\n")
        if result.returncode:
            raise PromiseBroken(f"the removal of {DEAD_NODE}", result.stderr[-200:])


run_script(check)
