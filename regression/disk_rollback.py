"""Files and checks for scripts that start nodes on old copies of their disks. Such a volume may wait, but must lose no data."""

import os
import time
from collections.abc import Iterable, Sequence

from devcluster import DevCluster, PromiseBroken
from polling import poll_until
from ports import reserve_address

DISCARD_MESSAGE = "the data directory was wiped or rolled back"
FILE_SIZE = 20_000  # Larger than an inline extent.


def copy_file(cluster: DevCluster, source: str, target: str, timeout_seconds: int) -> bool:
    client_file = cluster.directory / "clients/east/client.yaml"
    return cluster.run_kivo("cp", "--config", client_file, source, target, check=False, timeout=timeout_seconds).returncode == 0


class SavedFiles:
    """Saves files with `kivo cp`, and remembers the content of each acknowledged one."""

    def __init__(self, cluster: DevCluster) -> None:
        self.cluster = cluster
        self.local_path = cluster.scratch / "file"
        self.contents: dict[str, bytes] = {}

    def attempt_save(self, name: str, timeout_seconds: int) -> bool:
        self.local_path.write_bytes(content := os.urandom(FILE_SIZE))
        if is_saved := copy_file(self.cluster, str(self.local_path), f"kivo:/{name}", timeout_seconds):
            self.contents[name] = content
        return is_saved

    def save_file(self, name: str) -> None:
        """Returns when every region has the file."""
        if not self.attempt_save(name, 60):
            raise RuntimeError(f"cannot save {name}")
        self.cluster.run_kivo("status", "--wait-healthy", "60s")

    def check_contents(self) -> None:
        for name, content in self.contents.items():
            self.local_path.unlink()
            if not copy_file(self.cluster, f"kivo:/{name}", str(self.local_path), 90) or self.local_path.read_bytes() != content:
                status = self.cluster.run_kivo("status", check=False).stdout
                raise PromiseBroken(f"the saved content of {name}", f"another or none, and this status: {status[:1500]}")


def copy_disks(cluster: DevCluster) -> None:
    """Copies the disks of all nodes while they are stopped, for the fault `restore`."""
    for action in ("stop", "snapshot", "start"):
        cluster.inject_fault(action, "all")
    cluster.run_kivo("status", "--wait-healthy", "60s")


def add_nodes(cluster: DevCluster, *regions: str) -> None:
    for region in regions:
        cluster.run_kivo("node", "add", region, reserve_address())
    cluster.inject_fault("start", "all")
    time.sleep(12)  # Shards move to a node once it has been up for 10 s.
    cluster.run_kivo("status", "--wait-healthy", "60s")


def check_replicas_kept(cluster: DevCluster, nodes: Iterable[str]) -> None:
    if discarding_nodes := [name for name in nodes if DISCARD_MESSAGE in (cluster.directory / f"logs/{name}.log").read_text()]:
        raise PromiseBroken("the rolled-back nodes to keep their replicas", f"discarded replicas on {discarding_nodes}")


def accept_rollback(cluster: DevCluster, nodes: Sequence[str]) -> None:
    """Restarts only nodes, on their present disks, and trusts each disk that waits. Returns when a save succeeds, or after 90 s."""
    cluster.inject_fault("kill", "all")
    for node in nodes:
        cluster.inject_fault("start", node)
    (empty_path := cluster.scratch / "probe").touch()

    def is_serving() -> bool:
        for node in nodes:
            cluster.run_kivo("node", "trust-disk", node, check=False)
        return copy_file(cluster, str(empty_path), "kivo:/probe", 5)

    poll_until(is_serving, timeout=90)
