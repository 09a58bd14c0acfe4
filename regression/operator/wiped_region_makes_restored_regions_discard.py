"""Trigger: east and west start on old copies of their disks, europe is wiped, and a node that was added after the copies still runs.
Expected: east and west keep their replicas, and the file in the copies is readable once they run alone.
Actual: the empty disk adopts the added node's cluster map, and reports that node as verified. East and west take this for the
third region's confirmation, and discard every replica. The control stops the added node first.
"""

from devcluster import DevCluster, run_script
from disk_rollback import SavedFiles, accept_rollback, add_nodes, check_replicas_kept, copy_disks

RESTORED_NODES = ("east-node-0", "west-node-0")


def check(is_control: bool) -> None:
    with DevCluster("--shards", "4", "--mounts-per-region", "0") as cluster:
        files = SavedFiles(cluster)
        files.save_file("before-copies")
        copy_disks(cluster)
        add_nodes(cluster, "west")

        for node in (*RESTORED_NODES, "europe-node-0", *(["west-node-1"] if is_control else [])):
            cluster.inject_fault("kill", node)
        for node in RESTORED_NODES:
            cluster.inject_fault("restore", node)
        cluster.inject_fault("wipe", "europe-node-0")
        for node in (*RESTORED_NODES, "europe-node-0"):
            cluster.inject_fault("start", node)
        cluster.run_kivo("status", "--wait-healthy", "10s", check=False)
        accept_rollback(cluster, RESTORED_NODES)
        check_replicas_kept(cluster, RESTORED_NODES)
        files.check_contents()


run_script(check)
