"""Trigger: other data fills the file systems of east and west beyond the reserve for repair, and one file is truncated to a third.
A node is then added to both regions (runbook, "The cluster is full").
Expected: the new nodes receive placement groups, and saves succeed again.
Actual: no placement group moves, and every save fails with ENOSPC. The control leaves the truncation out.
"""

import errno
import json
import os
import shutil
import subprocess
import time
from contextlib import ExitStack
from pathlib import Path

from devcluster import DevCluster, PromiseBroken, run_script
from ports import reserve_address

FULL_REGIONS = ("east", "west")
RECOVERY_TIMEOUT = 60
FREE_SIZE = 480 << 20  # Of 2 GiB, repair leaves 512 MiB free and metadata 384 MiB.


def try_save(path: Path) -> bool:
    try:
        path.write_bytes(os.urandom(16 << 10))
        return True
    except OSError as error:
        if error.errno != errno.ENOSPC:
            raise
        return False


def check(is_control: bool) -> None:
    with DevCluster("--shards", "4") as cluster, ExitStack() as cleanup:
        data_directories = [cluster.directory / "nodes" / f"{region}-node-0" / "data" for region in FULL_REGIONS]
        cluster.inject_fault("stop", "all")
        for directory in data_directories:
            original = directory.rename(directory.with_name("original"))
            directory.mkdir()
            cluster.run_command("mount", "-t", "tmpfs", "-o", "size=2g", "tmpfs", directory)
            cleanup.callback(subprocess.run, ["umount", "--lazy", directory])
            shutil.copytree(original, directory, dirs_exist_ok=True)
        cluster.inject_fault("start", "all")
        (cluster.east / "file").write_bytes(os.urandom(3 << 20))
        cluster.run_kivo("status", "--wait-healthy", "60s")

        for directory in data_directories:
            cluster.run_command("fallocate", "-l", str(shutil.disk_usage(directory).free - FREE_SIZE), directory / "other-data")
        time.sleep(12)
        if try_save(cluster.east / "probe"):
            raise RuntimeError("the volume is not full")
        if not is_control:
            os.truncate(cluster.east / "file", 1 << 20)
        time.sleep(15)

        for region in FULL_REGIONS:
            cluster.run_kivo("node", "add", region, reserve_address())
        cluster.inject_fault("start", "all")
        deadline = time.monotonic() + RECOVERY_TIMEOUT
        while time.monotonic() < deadline:
            time.sleep(5)
            counts = {node["name"]: node["placement_groups"] for node in json.loads(cluster.run_kivo("node", "list", "--json").stdout)}
            status = json.loads(cluster.run_kivo("status", "--json").stdout)
            print(list(counts.values()), [node["sections"]["chunks"]["summary"] for node in status["nodes"][:3]], status["problems"], flush=True)
            if try_save(cluster.east / "probe"):
                return
        raise PromiseBroken("a successful save after the addition", f"ENOSPC for {RECOVERY_TIMEOUT} s with the placement groups {counts}")


run_script(check)
