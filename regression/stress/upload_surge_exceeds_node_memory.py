"""Trigger: the 300 mounts of one region each save one file of 28 MiB at the same time. The node has a cache_size of 64 MiB.
Promise: a node needs twice cache_size plus 2 GiB (docs/operations/sizing.md), and an overload queues in the writers (docs/design/storage.md).
Expected: the node's peak resident size stays below 2,176 MiB, although its cache is empty.
With --cap, RLIMIT_DATA also enforces that size, and the node must survive.
The script stops the writers after 15 s, and needs about 30 GB of memory. The control saves from 10 mounts.
"""

import json
import re
import resource
import subprocess
import sys
import time
from pathlib import Path

from devcluster import KIVO, DevCluster, PromiseBroken, run_script
from polling import wait_until

MOUNT_COUNT, CONTROL_MOUNT_COUNT = 300, 10
FILE_SIZE_MIB = 28
CACHE_SIZE_MIB = 64
MEMORY_LIMIT_MIB = 2 * CACHE_SIZE_MIB + 2048
SURGE_DURATION = 15


def get_peak_resident_mib(pid: int) -> int:
    status_path = Path(f"/proc/{pid}/status")
    sizes = re.findall(r"VmHWM:\s+(\d+)", status_path.read_text() if status_path.exists() else "")
    if not sizes:
        raise PromiseBroken("a running node", f"the exit of process {pid}")
    return int(sizes[0]) >> 10


def check(is_control: bool) -> None:
    with DevCluster("--shards", "4", "--capacity", "3GiB") as cluster:
        cluster.restart_with_setting("east-node-0", "cache_size", f"{CACHE_SIZE_MIB}MiB")
        node_pid = int((cluster.directory / "run/east-node-0.pid").read_text().split()[0])
        if "--cap" in sys.argv:
            resource.prlimit(node_pid, resource.RLIMIT_DATA, (MEMORY_LIMIT_MIB << 20, MEMORY_LIMIT_MIB << 20))
        configuration_path = cluster.directory / "clients/east/client.yaml"
        mount_points = [cluster.scratch / f"mount-{index}" for index in range(CONTROL_MOUNT_COUNT if is_control else MOUNT_COUNT)]
        processes = []
        try:
            for path in mount_points:
                path.mkdir()
                arguments = [KIVO, "mount", "--config", configuration_path, "--state-file", f"{path}.state", path]
                processes.append(subprocess.Popen(arguments, stderr=subprocess.DEVNULL))
            wait_until(lambda: all(Path(f"{path}.state").exists() for path in mount_points), "all mounts are ready", timeout=90)
            idle_mib = get_peak_resident_mib(node_pid)
            for path in mount_points:
                arguments = ["dd", "if=/dev/zero", f"of={path / path.name}", "bs=1M", f"count={FILE_SIZE_MIB}"]
                processes.append(subprocess.Popen(arguments, stderr=subprocess.DEVNULL))
            time.sleep(SURGE_DURATION)
            peak_mib = get_peak_resident_mib(node_pid)
        finally:
            for process in processes:
                process.kill()
            for state_path in cluster.scratch.glob("mount-*.state"):
                subprocess.run(["kill", "-KILL", str(json.loads(state_path.read_text())["daemon_pid"])], capture_output=True)
            subprocess.run(["umount", "--no-canonicalize", "--force", "--lazy", *mount_points], capture_output=True, timeout=60)
        print(f"the node's peak resident size was {idle_mib} MiB before the saves, and {peak_mib} MiB during them")
        if peak_mib > MEMORY_LIMIT_MIB:
            raise PromiseBroken(f"a resident size of at most {MEMORY_LIMIT_MIB} MiB", f"{peak_mib} MiB with {len(mount_points)} writing mounts")


run_script(check)
