"""Trigger: the volume is full, 0.6 GiB of it metadata, and has a snapshot. The operator deletes the files and then the snapshot, as the runbook says.
Promises: deletions work on a full volume, and deleting the snapshot frees what it retained.
Expected: within 45 s of the snapshot's deletion a save succeeds, since the volume has no files and no snapshot.
Actual: the deletions copy every row to the snapshot's history, which uses up the nodes' reserve. Both file systems reach 0 bytes, no flush or
compaction succeeds any more, and saves keep failing. In one run a restart of both nodes ended that.
The files have extended attributes, which only fill the metadata faster than files of 4 KiB do (--small-files). With --control there is no snapshot.
"""

import contextlib
import os
import shutil
import subprocess
import sys
import time
from pathlib import Path

from devcluster import DevCluster, PromiseBroken, run_script
from polling import poll_until

RECOVERY_TIMEOUT = 45


def move_to_loop_device(cluster: DevCluster, directory: Path, cleanup: contextlib.ExitStack) -> None:
    """The file system has the smallest size with the full minimum reserve. An allocated file stands for the chunks."""
    original, image = directory.rename(directory.with_name("original")), directory.with_name("image")
    directory.mkdir()
    cluster.run_command("truncate", "-s", "2200M", image)
    cluster.run_command("mkfs.ext4", "-q", "-m0", "-O", "^has_journal", image)
    cluster.run_command("mount", "-o", "loop,discard", image, directory)
    cleanup.callback(subprocess.run, ["umount", "--lazy", directory])
    shutil.copytree(original, directory, dirs_exist_ok=True)
    cluster.run_command("fallocate", "-l", "900M", directory / "lost+found/other-data")


def create_seed(cluster: DevCluster) -> str:
    """Returns a tree with 32 MiB of metadata."""
    local = cluster.scratch / "seed"
    has_small_files = "--small-files" in sys.argv
    for directory in range(16):
        (local / f"{directory:02x}").mkdir(parents=True)
        for name in range(512 if has_small_files else 4):
            (local / f"{directory:02x}/{name}").write_bytes(os.urandom(4096))
    (cluster.east / "files").mkdir()
    cluster.run_kivo("cp", "-r", local, "kivo:/files/00")
    for path in [] if has_small_files else list(cluster.east.glob("files/00/*/*")):
        for index in range(8):
            os.setxattr(path, f"user.{index}", os.urandom(64_000))
    return "kivo:/files/00"


def check(is_control: bool) -> None:
    round_trips = "east-west=2ms,east-europe=4ms,west-europe=5ms"
    with DevCluster("--shards", "16", "--rtt", round_trips) as cluster, contextlib.ExitStack() as cleanup:
        data_directories = [cluster.directory / f"nodes/{region}-node-0/data" for region in ("east", "west")]
        cluster.inject_fault("stop", "all")
        for directory in data_directories:
            move_to_loop_device(cluster, directory, cleanup)
        cluster.inject_fault("start", "all")
        cleanup.callback(cluster.inject_fault, "kill", "all")
        cluster.run_kivo("status", "--wait-healthy", "60s")

        def get_free_sizes() -> list[int]:
            return [shutil.disk_usage(directory).free >> 20 for directory in data_directories]

        seed, failure_count = create_seed(cluster), 0
        for number in range(1, 40):
            if cluster.run_kivo("cp", "-r", seed, f"kivo:/files/{number:02x}", check=False).returncode != 0:
                if (failure_count := failure_count + 1) == 3:
                    break
                time.sleep(5)  # The nodes truncate their logs.
        print("full, with MiB free:", get_free_sizes(), flush=True)
        if not is_control:
            cluster.run_kivo("snapshot", "create", "hourly")
        cluster.run_kivo("rm", "-r", "kivo:/files", check=False)
        # Unlinked inodes are collected after 10 s.
        poll_until(lambda: max(get_free_sizes()) == 0, timeout=30)
        print("after the deletion, MiB free:", get_free_sizes(), flush=True)
        if not is_control:
            cluster.run_kivo("snapshot", "delete", "hourly", check=False)

        def save_file() -> bool:
            return cluster.run_command("dd", "if=/dev/zero", f"of={cluster.europe}/probe", "count=1", "conv=fsync", check=False, timeout=10).returncode == 0

        if not poll_until(save_file, timeout=RECOVERY_TIMEOUT, interval=2):
            raise PromiseBroken("a successful save", f"failures for {RECOVERY_TIMEOUT} s, with {get_free_sizes()} MiB free on the two nodes")


run_script(check)
