"""Trigger: while europe is down, west loses its disk and east restarts on its current one. Then all nodes start.
Expected: service resumes by itself, because nothing was lost.
Actual: east waits for `kivo node trust-disk`. Its disk cannot be told from the old copy in empty_disk_confirms_old_copy. The control keeps west's disk.
"""

import time

from devcluster import DevCluster, PromiseBroken, run_script


def check(is_control: bool) -> None:
    with DevCluster("--shards", "4", "--mounts-per-region", "0") as cluster:
        time.sleep(3)
        cluster.inject_fault("kill", "europe")
        time.sleep(8)
        cluster.inject_fault("kill", "east")
        cluster.inject_fault("kill" if is_control else "wipe", "west")
        cluster.inject_fault("start", "all")
        status = cluster.run_kivo("status", "--wait-healthy", "30s", check=False)
        if status.returncode != 0:
            raise PromiseBroken("a healthy cluster", str([line for line in status.stdout.splitlines() if "waiting for" in line]))


run_script(check)
