"""A killed `kivo cp` leaves a partial file, which keeps its space until that name is copied again.

Trigger: SIGKILL while a large file is copied into the volume, and out of it. Expected: the destination has no incomplete file,
and the volume frees the inode. --control sends SIGTERM.
"""

import json
import time

from devcluster import DevCluster, PromiseBroken, run_script
from interrupted_copy import create_source, interrupt_copy


def check(is_control: bool) -> None:
    with DevCluster("--shards", "4") as cluster:
        source = create_source(cluster)
        interrupt_copy(source, cluster.east / "copies", is_control)
        deadline = time.monotonic() + 120
        while orphan_count := json.loads(cluster.run_kivo("fsck", "--json", "--skip-chunks").stdout).get("orphan_count"):
            if time.monotonic() > deadline:
                raise PromiseBroken("no inode without a name", f"{orphan_count} after 120 s")
            time.sleep(1)
        cluster.run_kivo("cp", source, cluster.east / "large")
        interrupt_copy(cluster.east / "large", cluster.scratch / "copies", is_control)


run_script(check)
