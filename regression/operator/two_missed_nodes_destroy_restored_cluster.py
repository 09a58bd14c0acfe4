"""Trigger: two nodes per region. Four start on old copies of their disks while west-node-1 and europe-node-0 are down, and a save is attempted.
Then those two start on their current disks.
Expected: once those two are rolled back too, the file in the copies is readable, and so is that save if it was acknowledged.
Actual: the four nodes discard every replica. The control starts those two on their copies too.
"""

from devcluster import DevCluster, run_script
from disk_rollback import SavedFiles, accept_rollback, copy_disks

MISSED_NODES = ("west-node-1", "europe-node-0")
RESTORED_NODES = ("east-node-0", "east-node-1", "west-node-0", "europe-node-1")


def check(is_control: bool) -> None:
    with DevCluster("--shards", "4", "--nodes-per-region", "2", "--mounts-per-region", "0") as cluster:
        files = SavedFiles(cluster)
        files.save_file("before-copies")
        copy_disks(cluster)
        cluster.inject_fault("kill", "all")
        for node in RESTORED_NODES + (MISSED_NODES if is_control else ()):
            cluster.inject_fault("restore", node)
        for node in RESTORED_NODES:
            cluster.inject_fault("start", node)
        files.attempt_save("without-missed-nodes", 15)
        cluster.inject_fault("start", "all")
        cluster.run_kivo("status", "--wait-healthy", "10s", check=False)
        if not is_control:
            for node in MISSED_NODES:
                cluster.inject_fault("restore", node)
        accept_rollback(cluster, RESTORED_NODES + MISSED_NODES)
        files.check_contents()


run_script(check)
