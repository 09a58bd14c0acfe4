"""Trigger: the file system of europe-node-0, the only node of its region, is frozen. Prometheus runs deploy/monitoring/alerts.yaml.
Expected: KivoNodeDown or a disk alert becomes pending while `kivo status` reports the hung disk. The runbook counts such a node as down.
Actual: only KivoMountRemote (10 min, if mounts are scraped) and KivoRepairUnfinished (1 h) are pending.
The control kills the node instead. The script needs prometheus, loop devices and fsfreeze, and runs from the root of a checkout.
"""

import json
import time
from contextlib import ExitStack
from pathlib import Path

from devcluster import DevCluster, PromiseBroken, run_script
from prometheus import query_prometheus, start_prometheus, wait_for_series

NODE_NAME = "europe-node-0"
FAULT_SECONDS = 130
INDIRECT_ALERTS = {"KivoMountRemote", "KivoRepairUnfinished"}


def move_to_loop_device(cluster: DevCluster, cleanup: ExitStack) -> Path:
    data_directory, image = cluster.directory / "nodes" / NODE_NAME / "data", cluster.scratch / "disk.img"
    cluster.inject_fault("stop", NODE_NAME)
    original = data_directory.rename(cluster.scratch / "original")
    data_directory.mkdir()
    cluster.run_command("mkfs.ext4", "-q", image, "2G")
    cluster.run_command("mount", "-o", "loop", image, data_directory)
    cleanup.callback(cluster.run_command, "umount", "--lazy", data_directory)
    cluster.run_command("cp", "-aT", original, data_directory)
    cluster.inject_fault("start", NODE_NAME)
    cluster.run_kivo("status", "--wait-healthy", "60s")
    return data_directory


def check(is_control: bool) -> None:
    with DevCluster("--shards", "4") as cluster, ExitStack() as cleanup:
        data_directory = move_to_loop_device(cluster, cleanup)
        address = start_prometheus(cluster, cleanup, "5s")
        # Each of the three nodes and three mounts has been scraped twice, so that rates have a baseline.
        wait_for_series(address, "count(sum_over_time(up[1m]) >= 2) == 6")
        if is_control:
            cluster.inject_fault("kill", NODE_NAME)
        else:
            cluster.run_command("fsfreeze", "--freeze", data_directory)
            cleanup.callback(cluster.run_command, "fsfreeze", "--unfreeze", data_directory)
        for elapsed_seconds in range(10, FAULT_SECONDS + 1, 10):
            (cluster.east / f"file-{elapsed_seconds}").write_bytes(b"x" * 100_000)
            time.sleep(10)
            alerts = sorted({(row["metric"]["alertname"], row["metric"]["alertstate"]) for row in query_prometheus(address, "ALERTS")})
            print(elapsed_seconds, alerts, [row["value"][1] for row in query_prometheus(address, "up")], flush=True)
            if any(name not in INDIRECT_ALERTS for name, _ in alerts):
                return
        problems = json.loads(cluster.run_kivo("status", "--json").stdout)["problems"]
        raise PromiseBroken(f"KivoNodeDown for {problems}", f"the alerts {alerts}")


run_script(check)
