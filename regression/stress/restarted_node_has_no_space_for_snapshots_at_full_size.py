"""On a full volume, a node that was stopped for 25 s never catches up, because the Raft snapshots do not fit beside its old state.

Trigger: 4 shards. Files of 4,000 bytes fill the 2 GiB file systems (tmpfs) of east and west until ENOSPC. West is stopped
cleanly, and started 25 s later. Nothing is written meanwhile. The control stops filling at about a third.
Promise: a returning region catches up by itself.
Expected: the volume is healthy again within 60 s. Each shard's state fits in west's free space.
Actual: the leader has truncated all logs because space is short. It sends four snapshots at once, which fill west's disk,
fail together and start again, or make west exit. West serves nothing, and the volume no longer survives the loss of east or europe.
"""

import contextlib
import shutil
import subprocess
import time
from pathlib import Path

from devcluster import DevCluster, PromiseBroken, run_script

FILE_SYSTEM_SIZE = "2g"
FILES_PER_TREE = 40_000
MAX_TREE_COUNT, CONTROL_TREE_COUNT = 20, 3
RECLAIM_DURATION = 12
STOP_DURATION = 25
RECOVERY_TIMEOUT = 60


def move_to_tmpfs(cluster: DevCluster, directory: Path, cleanup: contextlib.ExitStack) -> None:
    original = directory.rename(directory.with_name("original"))
    directory.mkdir()
    cluster.run_command("mount", "-t", "tmpfs", "-o", f"size={FILE_SYSTEM_SIZE}", "tmpfs", directory)
    cleanup.callback(subprocess.run, ["umount", "--lazy", directory])
    shutil.copytree(original, directory, dirs_exist_ok=True)


def create_trees(cluster: DevCluster, tree_count: int) -> None:
    """Returns early at the second ENOSPC. The first can be due to logs that are about to be truncated."""
    refusal_count = 0
    arguments = ["--config", cluster.directory / "clients/east/client.yaml", "--files", str(FILES_PER_TREE), "--file-size", "4000"]
    for index in range(tree_count):
        result = cluster.run_kivo("populate", *arguments, "--files-per-directory", "256", f"/tree-{index}", check=False)
        if "no space left" not in result.stdout + result.stderr:
            result.check_returncode()
        elif (refusal_count := refusal_count + 1) == 2:
            return
        else:
            time.sleep(RECLAIM_DURATION)


def check(is_control: bool) -> None:
    with DevCluster("--shards", "4") as cluster, contextlib.ExitStack() as cleanup:
        cluster.inject_fault("stop", "all")
        for region in ("east", "west"):
            move_to_tmpfs(cluster, cluster.directory / f"nodes/{region}-node-0/data", cleanup)
        for region in ("east", "west", "europe"):
            cluster.write_setting(f"{region}-node-0", "cache_size", "64MiB")
        cluster.inject_fault("start", "all")
        cleanup.callback(cluster.inject_fault, "kill", "all")
        cluster.run_kivo("status", "--wait-healthy", "60s")
        create_trees(cluster, CONTROL_TREE_COUNT if is_control else MAX_TREE_COUNT)
        cluster.run_kivo("status", "--wait-healthy", "60s")

        cluster.inject_fault("stop", "west")
        print(f"west has {shutil.disk_usage(cluster.directory / 'nodes/west-node-0/data').free >> 20} MiB free")
        time.sleep(STOP_DURATION)
        cluster.inject_fault("start", "west")
        status = cluster.run_kivo("status", "--wait-healthy", f"{RECOVERY_TIMEOUT}s", check=False)
        if status.returncode:
            print(status.stdout)
            failure_count = sum(path.read_text().count("no space left") for path in cluster.directory.glob("logs/*-node-0.log"))
            problems = " ".join(status.stdout.partition("Problems:")[2].partition("Warnings:")[0].split())
            raise PromiseBroken(f"a healthy volume within {RECOVERY_TIMEOUT} s", f"{failure_count} logged ENOSPC errors, and: {problems}")


run_script(check)
