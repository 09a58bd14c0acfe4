"""A node whose metadata takes more than its free space never starts again after one damaged block, although the volume is not full.

Trigger: west has a 1.5 GiB file system (tmpfs), which files of 4,000 bytes fill to about 65%. One byte of a table in its
metadata/state is flipped, and `kivo node compare` reads it. The control has a file system of 3 GiB.
Promise: a node with a damaged disk rebuilds by itself; the runbook, "Damaged data is repaired from the other regions automatically".
Expected: the volume is healthy again within 60 s.
Actual: the node moves its state to quarantine/, and copies the readable shards back without freeing anything. The copy fails with
ENOSPC, so the node exits at this start and at every later one.
"""

import contextlib
import os
import shutil
import subprocess
import time
from pathlib import Path

from devcluster import KIVO, DevCluster, PromiseBroken, run_script
from polling import wait_until

FILE_COUNT = 200_000
START_COUNT, RECOVERY_TIMEOUT = 3, 20


def move_to_tmpfs(cluster: DevCluster, directory: Path, size: str, cleanup: contextlib.ExitStack) -> None:
    original = directory.rename(directory.with_name("original"))
    directory.mkdir()
    cluster.run_command("mount", "-t", "tmpfs", "-o", f"size={size}", "tmpfs", directory)
    cleanup.callback(subprocess.run, ["umount", "--lazy", directory])
    shutil.copytree(original, directory, dirs_exist_ok=True)


def flip_byte(path: Path) -> None:
    with open(path, "r+b") as table:
        offset = path.stat().st_size // 2
        os.pwrite(table.fileno(), bytes([os.pread(table.fileno(), 1, offset)[0] ^ 0xFF]), offset)


def check(is_control: bool) -> None:
    with DevCluster() as cluster, contextlib.ExitStack() as cleanup:
        data_directory = cluster.directory / "nodes/west-node-0/data"
        cluster.inject_fault("stop", "all")
        move_to_tmpfs(cluster, data_directory, "3g" if is_control else "1536m", cleanup)
        for region in ("east", "west", "europe"):
            cluster.write_setting(f"{region}-node-0", "cache_size", "64MiB")
        cluster.inject_fault("start", "all")
        cleanup.callback(cluster.inject_fault, "kill", "all")
        cluster.run_kivo("status", "--wait-healthy", "60s")
        arguments = ["--config", cluster.directory / "clients/east/client.yaml", "--files-per-directory", "256", "--file-size", "4000"]
        for index in range(5):
            cluster.run_kivo("populate", *arguments, "--files", str(FILE_COUNT // 5), f"/tree-{index}")
            time.sleep(3)  # The logs are truncated meanwhile.
        cluster.run_kivo("status", "--wait-healthy", "60s")

        cluster.inject_fault("stop", "west")
        print(f"west has {shutil.disk_usage(data_directory).free >> 20} MiB free")
        flip_byte(max((data_directory / "metadata/state").glob("*.sst"), key=lambda path: path.stat().st_size))
        cluster.run_kivo("dev", "fault", "start", "west", "--dir", cluster.directory, check=False)
        cluster.run_kivo("status", "--wait-healthy", "10s", check=False)
        log_path = cluster.directory / "logs/west-node-0.log"
        comparison = subprocess.Popen([KIVO, "node", "compare", "--config", cluster.directory / "admin.yaml"],
                                      stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)  # fmt: skip
        cleanup.callback(comparison.kill)
        wait_until(lambda: "rebuilding the metadata store" in log_path.read_text(), "west has found the damage", timeout=60)

        for _ in range(START_COUNT):
            if cluster.run_kivo("status", "--wait-healthy", f"{RECOVERY_TIMEOUT}s", check=False).returncode == 0:
                return
            cluster.run_kivo("dev", "fault", "start", "west", "--dir", cluster.directory, check=False)
        errors = [line for line in log_path.read_text().splitlines() if "no space left" in line] or ["no error about space"]
        raise PromiseBroken(f"a healthy volume within {START_COUNT * RECOVERY_TIMEOUT} s", f"in the log of west: {errors[-1][-300:]}")


run_script(check)
