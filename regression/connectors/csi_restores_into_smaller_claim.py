"""Trigger: CreateVolume asks for an enforced size of 4 MiB, from a snapshot of a claim that holds 16 MiB.
Expected: OUT_OF_RANGE (CSI 1.14, CreateVolume Errors). The provisioner cannot check the size, because the snapshot has no size_bytes.
With --control it asks for 64 MiB.
"""

import os

from csi_snapshots import run_snapshot_driver
from devcluster import DevCluster, PromiseBroken, run_script


def check(is_control: bool) -> None:
    with DevCluster("--shards", "2") as cluster, run_snapshot_driver(cluster) as call_driver:
        volume_id = call_driver("create", "source", str(64 << 20)).stdout
        (cluster.east / volume_id[1:] / "file").write_bytes(os.urandom(16 << 20))
        snapshot_id = call_driver("snapshot", "nightly", volume_id).stdout
        result = call_driver("create", "copy", str((64 if is_control else 4) << 20), snapshot_id, check=False)
        if "OutOfRange" in result.stderr:
            return
        assert result.returncode == 0, result.stderr
        try:
            (cluster.west / result.stdout[1:] / "upload").write_bytes(bytes(2 << 20))
        except OSError as error:
            raise PromiseBroken("OUT_OF_RANGE or a writable claim", f"a claim whose first write fails: {error.strerror}") from None


run_script(check)
