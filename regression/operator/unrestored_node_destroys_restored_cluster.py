"""Trigger: east and west start on old copies of their disks while europe is down, and a save is attempted. Then europe returns with its disk.
Expected: once east and west have their current disks again, every acknowledged file is readable.
Actual: east and west acknowledge the save, and discard it when europe answers. The control starts them on their current disks.
"""

import shutil

from devcluster import DevCluster, run_script
from disk_rollback import SavedFiles, copy_disks

RESTORED_NODES = ("east-node-0", "west-node-0")


def check(is_control: bool) -> None:
    with DevCluster("--shards", "4", "--mounts-per-region", "0") as cluster:
        files = SavedFiles(cluster)
        files.save_file("before-copies")
        copy_disks(cluster)
        files.save_file("after-copies")
        cluster.inject_fault("stop", "all")

        for node in RESTORED_NODES:
            if not is_control:
                (cluster.directory / "nodes" / node / "data").rename(cluster.scratch / node)
                cluster.inject_fault("restore", node)
            cluster.inject_fault("start", node)
        files.attempt_save("without-europe", 15)
        cluster.inject_fault("start", "europe")
        cluster.run_kivo("status", "--wait-healthy", "10s", check=False)
        if not is_control:
            for node in RESTORED_NODES:
                cluster.inject_fault("stop", node)
                shutil.rmtree(data_directory := cluster.directory / "nodes" / node / "data")
                (cluster.scratch / node).rename(data_directory)
            cluster.inject_fault("start", "all")
        files.check_contents()


run_script(check)
