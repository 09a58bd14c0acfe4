"""Trigger: a node is stopped and moved to a new address, and is restarted first (docs/operations/deploying.md, Changing addresses). While it is
down the cluster map changes, here by `kivo node out-timeout`. With --empty-disk the map is unchanged, and the new host has an empty disk.
Expected: "A node that starts at a new address announces it in the cluster map", so "the volume is healthy after each restart".
Actual: no address is announced, and the node stays cut off. The next restart of the procedure then takes the quorum of every shard away.
The control moves the node with its disk and an unchanged map.
"""

import shutil
import sys

from deployed_cluster import DeployedCluster
from devcluster import PromiseBroken, run_script
from ports import reserve_address


def check(is_control: bool) -> None:
    with DeployedCluster() as cluster:
        for name in cluster.names:
            cluster.restart_node(name)
        cluster.run_kivo("bootstrap")
        cluster.run_kivo("status", "--wait-healthy", "60s")

        node_directory = cluster.directory / "nodes" / "west-node-0"
        cluster.servers["west-node-0"].terminate()
        cluster.servers["west-node-0"].wait()
        if not is_control and "--empty-disk" in sys.argv:
            shutil.rmtree(node_directory / "data")
        elif not is_control:
            cluster.run_kivo("node", "out-timeout", "4h")
        new_address = reserve_address()
        for path in [*node_directory.glob("*.yaml"), cluster.directory / "cluster.yaml"]:
            path.write_text(path.read_text().replace(cluster.addresses["west"], new_address))
        cluster.restart_node("west-node-0")
        if problems := cluster.wait_until_healthy("30s"):
            raise PromiseBroken("a healthy volume after the restart of the moved node", f"{problems} after 30 s")


run_script(check)
