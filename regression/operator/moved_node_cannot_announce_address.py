"""Trigger: a node is stopped and moved to a new address, and is restarted first (docs/deploying.md, Changing addresses). While it is
down the cluster map changes, here by `kivo node out-timeout`. With --empty-disk the map is unchanged, and the new host has an empty disk.
Expected: "A node that starts at a new address announces it in the cluster map", so "the volume is healthy after each restart".
Actual: no address is announced, and the node stays cut off. The next restart of the procedure then takes the quorum of every shard away.
The control moves the node with its disk and an unchanged map.
"""

import json
import shutil
import socket
import subprocess
import sys

from devcluster import KIVO, DevCluster, PromiseBroken, run_script


def find_free_address() -> str:
    with socket.socket() as listener:
        listener.bind(("127.0.0.1", 0))
        return f"127.0.0.1:{listener.getsockname()[1]}"


class DeployedCluster(DevCluster):
    """Runs `kivo init` and `kivo server` as docs/deploying.md does, without the proxies of `kivo dev up`."""

    def __enter__(self) -> "DeployedCluster":
        self.servers: dict[str, subprocess.Popen[bytes]] = {}
        self.addresses = {region: find_free_address() for region in ("east", "west", "europe")}
        self.names = [f"{region}-node-0" for region in self.addresses]
        node_flags = [f"--node={region}={address}" for region, address in self.addresses.items()]
        self.run_kivo("init", "--dir", self.directory, "--shards", "4", *node_flags)
        return self

    def __exit__(self, *exception: object) -> None:
        for server in self.servers.values():
            server.kill()
            server.wait()
        super().__exit__()

    def restart_node(self, name: str) -> None:
        if name in self.servers:
            self.servers[name].terminate()
            self.servers[name].wait()
        with open(self.scratch / f"{name}.log", "ab") as log:
            self.servers[name] = subprocess.Popen([KIVO, "server", "--config", self.directory / "nodes" / name / "node.yaml"], stderr=log)

    def wait_until_healthy(self, timeout: str) -> list[str]:
        """Returns the problems that remain after timeout."""
        return json.loads(self.run_kivo("status", "--json", "--wait-healthy", timeout, check=False).stdout)["problems"]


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
        new_address = find_free_address()
        for path in [*node_directory.glob("*.yaml"), cluster.directory / "cluster.yaml"]:
            path.write_text(path.read_text().replace(cluster.addresses["west"], new_address))
        cluster.restart_node("west-node-0")
        if problems := cluster.wait_until_healthy("30s"):
            raise PromiseBroken("a healthy volume after the restart of the moved node", f"{problems} after 30 s")


run_script(check)
