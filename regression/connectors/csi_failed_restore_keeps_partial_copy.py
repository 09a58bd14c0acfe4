"""Trigger: CreateVolume restores a snapshot, and the volume becomes full during the copy.
Expected: the partial copy is removed, or the code is not final. After INTERNAL the provisioner assumes that nothing was created, and
sends no DeleteVolume when the claim is deleted.
With --control the volume has room for the copy.
"""

import os

from csi_snapshots import run_snapshot_driver
from devcluster import DevCluster, PromiseBroken, run_script

FILE_COUNT, FILE_SIZE = 160, 1 << 20


def check(is_control: bool) -> None:
    with DevCluster("--shards", "2", "--capacity", "1GiB" if is_control else "300MiB") as cluster, run_snapshot_driver(cluster) as call_driver:
        volume_id, seed = call_driver("create", "source", str(1 << 30)).stdout, cluster.scratch / "uploads"
        for index in range(FILE_COUNT):
            (seed / str(index)).mkdir(parents=True)
            (seed / str(index) / "file").write_bytes(os.urandom(FILE_SIZE))
        cluster.run_kivo("cp", "-r", seed, cluster.east / volume_id[1:])
        snapshot_id = call_driver("snapshot", "nightly", volume_id).stdout
        result = call_driver("create", "copy", str(1 << 30), snapshot_id, check=False, timeout=150)
        assert (result.returncode == 0) == is_control, result.stderr
        remaining_size = sum(path.stat().st_size for path in (cluster.west / "volumes").glob(".creating-*/**/file"))
        if remaining_size > 0:
            raise PromiseBroken("no partial copy after a final error", f"{remaining_size >> 20} MiB after {result.stderr.strip()!r}")


run_script(check)
