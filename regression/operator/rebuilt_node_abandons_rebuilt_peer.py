"""Trigger: with two nodes per region, `kivo node trust-disk` has abandoned west. west-node-0 returns and rebuilds, and is then cut off.
west-node-1 returns, rebuilds and votes. europe-node-1 dies, and files are saved. Then the partition of west-node-0 ends.
Expected: the files stay readable, because each shard has lost at most one node.
Actual: west-node-0 abandons west-node-1, which discards its current replicas. Their shards have no quorum until europe-node-1 returns with its disk.
The control stops and starts west-node-0 instead of cutting it off.
With --lost-disk, europe-node-1 finally starts on an empty disk. With --empty-west, west-node-0 returns on an empty disk.
"""

import json
import os
import sys
import time

from devcluster import DevCluster, PromiseBroken, run_script

DISCARD_MESSAGE = "the data directory was wiped or rolled back"


def check(is_control: bool) -> None:
    with DevCluster("--shards", "4", "--nodes-per-region", "2") as cluster:

        def count_rebuilds() -> int:
            return (cluster.directory / "logs/west-node-1.log").read_text().count(DISCARD_MESSAGE)

        time.sleep(3)
        cluster.inject_fault("kill", "europe")
        time.sleep(6)
        for action, region in (("kill", "west"), ("kill", "east"), ("start", "east"), ("start", "europe")):
            cluster.inject_fault(action, region)
        time.sleep(5)
        cluster.run_kivo("node", "trust-disk", "east-node-0")
        time.sleep(6)

        if "--empty-west" in sys.argv:
            cluster.inject_fault("wipe", "west-node-0")
        cluster.inject_fault("start", "west-node-0")
        time.sleep(8)
        cluster.inject_fault("stop" if is_control else "partition", "west-node-0")
        cluster.inject_fault("start", "west-node-1")
        time.sleep(10)
        cluster.inject_fault("kill", "europe-node-1")
        content, names = os.urandom(1000).hex(), [f"directory-{index}/file" for index in range(24)]
        for name in names:
            (cluster.east / name).parent.mkdir()
            (cluster.east / name).write_text(content)

        rebuild_count = count_rebuilds()
        cluster.inject_fault("start" if is_control else "heal", "west-node-0")
        time.sleep(5)
        if "--lost-disk" in sys.argv:
            for action in ("wipe", "start"):
                cluster.inject_fault(action, "europe-node-1")
        time.sleep(15)
        result = cluster.run_command("timeout", "-s", "KILL", "35", "cat", *(cluster.europe / name for name in names), check=False)
        print(f"further rebuilds of west-node-1: {count_rebuilds() - rebuild_count}")
        print(*json.loads(cluster.run_kivo("status", "--json").stdout)["problems"], sep="\n")
        if result.stdout != content * len(names):
            raise PromiseBroken(f"{len(names)} readable files", f"{result.stdout.count(content)}, status {result.returncode}: {result.stderr[-40:].strip()}")


run_script(check)
