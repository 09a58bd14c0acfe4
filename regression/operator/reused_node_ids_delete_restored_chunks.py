"""Trigger: a node is added to each region after a backup. Files are emptied by mistake, and all nodes are stopped at once. The backup is restored,
and the files are intact. The operator adds a node to each region again, on other hosts. Then the first added nodes start, as after a reboot of their hosts.
Expected: a node that missed the restore is ignored, so the restored files stay readable.
Actual: the new nodes have the IDs of the ignored ones, whose deletions the stores therefore accept. The control adds no node after the restore.
--restore-configuration also restores the cluster.yaml beside admin.yaml.
"""

import os
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import ExitStack

from devcluster import KIVO, DevCluster, PromiseBroken, run_script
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
        configuration = (cluster.directory / "cluster.yaml").read_text()
        cluster.run_kivo("status", "--wait-healthy", "60s")
        for region in REGIONS:
            cluster.run_kivo("node", "add", region, reserve_address())
        cluster.inject_fault("start", "all")
        time.sleep(15)
        cluster.run_kivo("status", "--wait-healthy", "60s")

        list(pool.map(lambda path: os.truncate(path, 0), paths))
        cluster.inject_fault("stop", "all")
        inject_in_each_region("stop", "0")
        for region in REGIONS:
            cluster.inject_fault("restore", f"{region}-node-0")
            if "--restore-configuration" in sys.argv:
                (cluster.directory / f"nodes/{region}-node-0/cluster.yaml").write_text(configuration)
        inject_in_each_region("start", "node-0")
        cluster.run_kivo("status", "--wait-healthy", "60s")
        cluster.run_kivo("fsck")

        old_hosts = [(cluster.directory / f"nodes/{region}-node-1").rename(cluster.scratch / f"{region}-old-host") for region in REGIONS]
        if "--restore-configuration" in sys.argv:
            (cluster.directory / "cluster.yaml").write_text(configuration)
        if not is_control:
            for region in REGIONS:
                cluster.run_kivo("node", "add", region, reserve_address(), "--name", f"{region}-node-2")
            inject_in_each_region("start", "node-2")
            time.sleep(15)
            cluster.run_kivo("status", "--wait-healthy", "60s")
            cluster.run_kivo("fsck")

        with ExitStack() as cleanup:
            for host in old_hosts:
                # The dev cluster's proxy no longer lists these nodes.
                path = host / "node.yaml"
                path.write_text("".join(line for line in path.read_text().splitlines(True) if not line.startswith(("proxy:", "http_listen:"))))
                cleanup.callback(subprocess.Popen([KIVO, "server", "--config", path], stderr=(host / "log").open("w")).kill)
            time.sleep(25)
        cluster.inject_fault("start", "east-0")
        reads = wait([pool.submit(path.read_bytes) for path in paths], 30).done
        intact_count = sum(not read.exception() and read.result() == content for read in reads)
        print(cluster.run_kivo("fsck", check=False).stdout[:500], f"\n{FILE_COUNT - len(reads)} reads hang")
        if intact_count != FILE_COUNT:
            raise PromiseBroken(f"{FILE_COUNT} intact files", str(intact_count))


run_script(check)
