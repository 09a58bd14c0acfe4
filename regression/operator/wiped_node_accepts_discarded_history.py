"""Trigger: a node is added to each region after the disks were copied. east-node-0 and west-node-0 start on their copies, which the operator trusts,
and a file is saved. europe-node-0 is wiped and rebuilt. Then the added nodes start again, as after a reboot of their hosts, while west-node-0 is down.
Expected: east-node-0 and west-node-0 keep their replicas, and a running mount reads the last save. New clients read every file once the added nodes have stopped.
The control leaves the added nodes stopped. With --self-rebuilt, europe-node-0 first starts on its current disk.
--keep-added-nodes shows why the runbook forbids `trust-disk` on old copies: a new client can reach the added nodes, which lack the saves.
"""

import hashlib
import sys
import time

from devcluster import DevCluster, PromiseBroken, run_script
from disk_rollback import SavedFiles, accept_rollback, add_nodes, check_replicas_kept, copy_disks
from polling import poll_until

REGIONS = ("east", "west", "europe")
RESTORED_NODES = ("east-node-0", "west-node-0")


def check(is_control: bool) -> None:
    with DevCluster("--shards", "4") as cluster:
        files = SavedFiles(cluster)
        files.save_file("before-copies")
        copy_disks(cluster)
        add_nodes(cluster, *REGIONS)

        for region in REGIONS:
            cluster.inject_fault("stop", f"{region}-0")
        cluster.inject_fault("kill", "all")
        for node in RESTORED_NODES:
            cluster.inject_fault("restore", node)
        accept_rollback(cluster, RESTORED_NODES)
        if not files.attempt_save("two-regions", 60):
            raise RuntimeError("cannot save a file on the trusted disks")
        if "--self-rebuilt" in sys.argv:
            cluster.inject_fault("start", "europe-node-0")
            cluster.run_kivo("status", "--wait-healthy", "10s", check=False)
        for action in ("wipe", "start"):
            cluster.inject_fault(action, "europe-node-0")
        files.save_file("after-rollback")
        cluster.inject_fault("start", "west-0")
        for action in ("stop", "start"):
            cluster.inject_fault(action, "europe-node-0")
        cluster.run_kivo("status", "--wait-healthy", "60s")

        cluster.inject_fault("stop", "west-node-0")
        if not is_control:
            for region in REGIONS:
                cluster.inject_fault("start", f"{region}-node-1")
        time.sleep(15)  # The added nodes elect leaders of their own history meanwhile.
        cluster.inject_fault("start", "west-node-0")
        command = ("timeout", "-s", "KILL", "15", "sha256sum", cluster.west / "after-rollback")
        expected = hashlib.sha256(files.contents["after-rollback"]).hexdigest()
        is_readable = poll_until(lambda: cluster.run_command(*command, check=False).stdout.startswith(expected), timeout=60, interval=1)
        check_replicas_kept(cluster, RESTORED_NODES)
        if not is_readable:
            raise PromiseBroken("the saved content on the running mount", "another or none")
        if "--keep-added-nodes" not in sys.argv:
            for region in REGIONS:
                cluster.inject_fault("kill", f"{region}-node-1")
        files.check_contents()


run_script(check)
