"""A shard without a quorum must not block a file that has left it, or the directory that the file is in now.

Trigger: the daemon has its own PID namespace. Its mount calls stat on directoryN/file, and west then moves these files back to the
root, whose shard holds their inodes. One node is killed in each of two regions, so that some shards, but not the root's, have no quorum.
The mount opens each file with O_CREAT, and then creates an unrelated file in the root. Expected: all opens succeed.
--control leaves the stat out.
"""

import json
import os
import time
from concurrent.futures import ThreadPoolExecutor, wait
from pathlib import Path

from devcluster import DevCluster, PromiseBroken, run_script
from extra_mount import ExtraMount

FILE_COUNT, TIMEOUT = 8, 20


def open_file(path: Path) -> None:
    open(path, "a").close()


def check(is_control: bool) -> None:
    failures, pool = [], ThreadPoolExecutor(4)
    with DevCluster("--shards", "4", "--nodes-per-region", "2") as cluster, ExtraMount(cluster, is_hidden=True) as mount:

        def check_open(name: str) -> bool:
            future = pool.submit(open_file, mount.path / name)
            if wait([future], TIMEOUT).not_done:
                failures.append(f"open of {name} blocked for {TIMEOUT} s")
            elif future.exception():
                failures.append(f"open of {name}: {future.exception()}")
            return not failures

        for index in range(FILE_COUNT):
            (cluster.west / f"directory{index}").mkdir()
            (cluster.west / f"file{index}").touch()
            os.rename(cluster.west / f"file{index}", cluster.west / f"directory{index}/file")
        for index in range(FILE_COUNT):
            if not is_control:
                (mount.path / f"directory{index}/file").stat()
            os.rename(cluster.west / f"directory{index}/file", cluster.west / f"file{index}")
        time.sleep(2)
        nodes = json.loads(cluster.run_kivo("status", "--json").stdout)["nodes"]
        targets = [
            node["name"] for node in nodes
            if node["region"] != "east"
            and not {"control_applied_index", "shard_0_applied_index"} & node["sections"]["raft"]["values"].keys()
        ]
        assert len(targets) == 2, targets
        for target in targets:
            cluster.inject_fault("kill", target)
        time.sleep(6)
        for index in range(FILE_COUNT):
            if not check_open(f"file{index}"):
                break
        check_open("unrelated")
    if failures:
        raise PromiseBroken("calls in the root's shard to succeed", str(failures))


run_script(check)
