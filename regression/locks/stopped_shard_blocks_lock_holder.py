"""A mount that holds a lock gets no new session while any shard is stopped, and so loses the healthy shards too.

Trigger: some shards have no quorum, and europe's mount is cut off for 14 s while it holds a flock in the root's shard.
Expected: europe reads a file of the root's shard within 35 s. Actual: every call fails. --control takes no lock.
"""

import fcntl
import json
import time

from devcluster import DevCluster, PromiseBroken, run_script


def check(is_control: bool) -> None:
    with DevCluster("--shards", "4", "--nodes-per-region", "2") as cluster:
        (cluster.east / "file").write_text("content")
        lock = open(cluster.europe / "lock", "w")
        if not is_control:
            fcntl.flock(lock, fcntl.LOCK_EX)
        nodes = json.loads(cluster.run_kivo("status", "--json").stdout)["nodes"]
        targets = [
            node["name"] for node in nodes
            if node["region"] != "europe"
            and not {"control_applied_index", "shard_0_applied_index"} & node["sections"]["raft"]["values"].keys()
        ]
        assert len(targets) == 2, targets
        for target in targets:
            cluster.inject_fault("kill", target)
        cluster.inject_fault("partition", "europe-0")
        time.sleep(14)
        cluster.inject_fault("heal", "all")
        time.sleep(35)
        east, europe = (cluster.run_command("timeout", "15", "cat", mount / "file", check=False) for mount in (cluster.east, cluster.europe))
        for target in targets:
            cluster.inject_fault("start", target)
        assert east.stdout == "content", east
        if europe.stdout != "content":
            raise PromiseBroken("the file of a shard with a quorum, 35 s after the fault", f"status {europe.returncode}: {europe.stderr.split(':')[-1].strip()}")


run_script(check)
