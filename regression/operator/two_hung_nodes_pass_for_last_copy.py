"""Trigger: files are saved while europe is cut off. While it catches up, the disks of one node of east and one of west stop completing writes,
and still serve reads. A low repair_rate stands in for a large volume.
Expected (docs/design/replication.md): their placement groups stay, and `kivo node remove` waits, until the third node has every chunk.
Actual: the check counts the copies on the two lost nodes. Both are removed, and saved chunks have no copy.
The control kills the two nodes instead. The script needs loop devices and fsfreeze.
"""

import json
import os
import shutil
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path

from devcluster import DevCluster, PromiseBroken, run_script

FILE_COUNT = 440
FILE_SIZE = 256 << 10
LOST_NODES = ["east-node-2", "west-node-2"]  # They share placement groups, and no Raft group.


def move_to_loop_device(cluster: DevCluster, cleanup: ExitStack, node: str) -> Path:
    directory, image = cluster.directory / "nodes" / node / "data", cluster.scratch / f"{node}.img"
    original = directory.rename(directory.with_name("original"))
    directory.mkdir()
    cluster.run_command("truncate", "--size=3G", image)
    cluster.run_command("mkfs.ext4", "-q", image)
    cluster.run_command("mount", "-o", "loop", image, directory)
    cleanup.callback(subprocess.run, ["umount", "--lazy", directory])
    shutil.copytree(original, directory, dirs_exist_ok=True)
    return directory


def check(is_control: bool) -> None:
    with DevCluster("--shards", "1", "--nodes-per-region", "3") as cluster, ExitStack() as cleanup:
        cluster.inject_fault("stop", "all")
        directories = [move_to_loop_device(cluster, cleanup, node) for node in LOST_NODES]
        # Without europe, writers use LOST_NODES only once the nodes of the shard are full.
        cluster.write_setting("east-node-0", "capacity", "64MiB")
        cluster.write_setting("europe-node-2", "repair_rate", "64KiB")
        cluster.inject_fault("start", "all")
        cluster.run_kivo("status", "--wait-healthy", "60s")
        cluster.inject_fault("partition", "europe")
        time.sleep(5)
        with ThreadPoolExecutor(8) as pool:
            list(pool.map(lambda index: (cluster.east / f"file-{index}").write_bytes(os.urandom(FILE_SIZE)), range(FILE_COUNT)))
        cluster.inject_fault("heal", "europe")
        time.sleep(5)
        cluster.run_kivo("node", "out-timeout", "10s")

        for node, directory in zip(LOST_NODES, directories):
            if is_control:
                cluster.inject_fault("kill", node)
            else:
                cluster.run_command("fsfreeze", "--freeze", directory)
                cleanup.callback(subprocess.run, ["fsfreeze", "--unfreeze", directory])
        time.sleep(15 if is_control else 45)
        is_removed = all(cluster.run_kivo("node", "remove", node, check=False, timeout=30).returncode == 0 for node in LOST_NODES)
        print(cluster.run_kivo("node", "list").stdout)
        missing_count = json.loads(cluster.run_kivo("fsck", "--json", check=False).stdout)["problem_count"]
        print(f"removed: {is_removed}; chunks without a reachable copy: {missing_count}")
        if is_control and not missing_count:
            raise RuntimeError(f"no chunk exists only on {LOST_NODES}")
        if is_removed and missing_count:
            raise PromiseBroken("a removal only if every chunk has a copy elsewhere", f"it with {missing_count} chunks only on {LOST_NODES}")


run_script(check)
