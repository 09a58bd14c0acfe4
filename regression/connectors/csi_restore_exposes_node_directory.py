"""After a restore, NodePublishVolume leaves a plain directory of the node at the target of a volume that the backup lacks.

Trigger: a volume is created and published after the backup, and the cluster is restored. --control creates it before the backup.
Expected: a write to the target path fails or goes to the volume, and NodeUnpublishVolume succeeds.
"""

import contextlib
import os
import time

from csi_driver import run_driver
from devcluster import DevCluster, PromiseBroken, run_script


def restart_nodes(cluster: DevCluster, disk_action: str) -> None:
    for action in ("stop", disk_action, "start"):
        cluster.inject_fault(action, "all")
    cluster.run_kivo("status", "--wait-healthy", "60s")


def check(is_control: bool) -> None:
    with DevCluster("--shards", "1", "--mounts-per-region", "0") as cluster, run_driver(cluster) as call:
        if is_control:
            call("create", "pvc-1")
        restart_nodes(cluster, "snapshot")
        target, volume_id, is_on_node = cluster.scratch / "target", call("create", "pvc-1").stdout, False
        call("publish", volume_id, target)
        try:
            (target / "file").write_bytes(b"later")
            restart_nodes(cluster, "restore")
            deadline = time.monotonic() + 25
            while time.monotonic() < deadline:
                call("publish", volume_id, target, check=False)
                time.sleep(1)
            with contextlib.suppress(OSError):
                (target / "upload").write_bytes(b"saved")
                is_on_node = not os.path.ismount(target)
        finally:
            errors = call("unpublish", volume_id, target, check=False).stderr
        if is_on_node:
            raise PromiseBroken("a failed write or one to the volume", f"a file on the node's disk; unpublish: {errors.strip()[-60:]}")


run_script(check)
