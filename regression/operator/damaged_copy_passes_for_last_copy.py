"""Trigger: a chunk is damaged on europe's disk, and no read or scrub has found that yet. The two nodes with its other copies die with intact disks,
and the operator removes both. On a large volume, the first refill does not reach the chunk for hours; a cut link between east and europe stands in for that.
Expected: "their removal waits until one of them starts" (runbook, "A node is down"), and the file is then readable.
Actual: the damaged copy counts as the last one, both removals succeed, and the file is lost. The control damages nothing.
"""

import os
import time
from itertools import takewhile

from devcluster import DevCluster, PromiseBroken, run_script

DOWN_NODES = ("east-node-2", "west-node-2")  # They share their placement groups with europe-node-2, and have no shard.


def find_stored_file(cluster: DevCluster, contents: dict[str, bytes]) -> tuple[str, os.PathLike[str], int]:
    """Returns the name of a file that europe-node-2 stores, with the path and offset of its data there."""
    for path in filter(os.path.isfile, cluster.directory.glob("nodes/europe-node-2/data/chunks/**/*")):
        stored = path.read_bytes()
        for name, content in contents.items():
            if (offset := stored.find(content[:64])) >= 0:
                return name, path, offset
    raise RuntimeError("europe-node-2 stores none of the files")


def check(is_control: bool) -> None:
    with DevCluster("--shards", "1", "--nodes-per-region", "3") as cluster:
        contents = {f"file-{index}": os.urandom(64 << 10) for index in range(60)}
        for name, content in contents.items():
            (cluster.east / name).write_bytes(content)
        cluster.run_kivo("node", "out-timeout", "10s")
        cluster.run_kivo("status", "--wait-healthy", "60s")
        name, path, offset = find_stored_file(cluster, contents)
        for node in DOWN_NODES:
            cluster.inject_fault("kill", node)
        if not is_control:
            with open(path, "r+b", buffering=0) as segment:
                os.pwrite(segment.fileno(), bytes(64), offset)
                os.fsync(segment.fileno())

        cluster.inject_fault("partition", "east-europe")
        time.sleep(32)
        cluster.inject_fault("heal", "all")
        removed_nodes = list(takewhile(lambda node: cluster.run_kivo("node", "remove", node, check=False, timeout=30).returncode == 0, DOWN_NODES))
        print(f"removed while down: {removed_nodes}")
        if is_control and len(removed_nodes) < len(DOWN_NODES):
            raise PromiseBroken(f"the removal of {DOWN_NODES}", f"that of {removed_nodes}")
        waiting_nodes = [node for node in DOWN_NODES if node not in removed_nodes]
        for node in waiting_nodes[:1]:
            cluster.inject_fault("start", node)
        for node in waiting_nodes:
            cluster.run_kivo("node", "remove", node)
        try:
            outcome = "its content" if (cluster.west / name).read_bytes() == contents[name] else "other content"
        except OSError as error:
            outcome = error.strerror
        if outcome != "its content":
            raise PromiseBroken(f"the content of {name} after both removals", outcome)


run_script(check)
