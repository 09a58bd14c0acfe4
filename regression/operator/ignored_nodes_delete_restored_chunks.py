"""Trigger: a node is added to each region after a backup. Files are emptied by mistake, and all nodes are stopped at once.
Every node that has a backup is restored, and the files are intact. Then the added nodes start again, as after a reboot of their hosts.
Expected: a node that missed the restore is ignored, so the restored files stay readable.
Actual: the added nodes resume the collection of the discarded history, and delete the files' chunks in all three restored regions.
The control leaves the added nodes stopped.
"""

import os
import time
from concurrent.futures import ThreadPoolExecutor, wait

from devcluster import DevCluster, PromiseBroken, run_script
from ports import reserve_address

REGIONS = ("east", "west", "europe")
FILE_COUNT = 64


def check(is_control: bool) -> None:
    with DevCluster("--shards", "4") as cluster:

        def inject_in_each_region(action: str, suffix: str) -> None:
            for region in REGIONS:
                cluster.inject_fault(action, f"{region}-{suffix}")

        pool, content = ThreadPoolExecutor(FILE_COUNT), os.urandom(20_000)
        paths = [cluster.east / str(index) / "file" for index in range(FILE_COUNT)]
        list(pool.map(lambda path: (path.parent.mkdir(), path.write_bytes(content)), paths))
        # Version 1 of the cluster map would list the added nodes after the restore.
        cluster.run_kivo("node", "out-timeout", "10m")
        for action in ("stop", "snapshot", "start"):
            cluster.inject_fault(action, "all")
        cluster.run_kivo("status", "--wait-healthy", "60s")
        for region in REGIONS:
            cluster.run_kivo("node", "add", region, reserve_address())
        cluster.inject_fault("start", "all")
        time.sleep(15)
        cluster.run_kivo("status", "--wait-healthy", "60s")

        list(pool.map(lambda path: os.truncate(path, 0), paths))
        cluster.inject_fault("stop", "all")
        inject_in_each_region("stop", "0")
        inject_in_each_region("restore", "node-0")
        inject_in_each_region("start", "node-0")
        cluster.run_kivo("status", "--wait-healthy", "60s")
        cluster.run_kivo("fsck")

        if not is_control:
            cluster.inject_fault("start", "all")
        time.sleep(25)
        inject_in_each_region("kill", "node-1")
        cluster.inject_fault("start", "east-0")
        reads = wait([pool.submit(path.read_bytes) for path in paths], 30).done
        intact_count = sum(not read.exception() and read.result() == content for read in reads)
        print(cluster.run_kivo("fsck", check=False).stdout[:500], f"\n{FILE_COUNT - len(reads)} reads hang")
        if intact_count != FILE_COUNT:
            raise PromiseBroken(f"{FILE_COUNT} intact files", str(intact_count))


run_script(check)
