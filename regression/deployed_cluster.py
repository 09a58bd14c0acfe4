"""A cluster whose nodes have fixed addresses and are started by the script."""

import json
import subprocess

from devcluster import KIVO, DevCluster
from ports import reserve_address


class DeployedCluster(DevCluster):
    """Runs `kivo init` and `kivo server` as docs/operations/deploying.md does, without the proxies of `kivo dev up`."""

    def __enter__(self) -> "DeployedCluster":
        self.servers: dict[str, subprocess.Popen[bytes]] = {}
        self.addresses = {region: reserve_address() for region in ("east", "west", "europe")}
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
