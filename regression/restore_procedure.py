"""The procedure "Restore the whole cluster" of docs/runbook.md, on the snapshots of `kivo dev fault snapshot`.

With --undeclared, the operator omits `kivo node new-history` and `kivo node stamp-history`.
"""

import sys
from collections.abc import Iterable

from devcluster import DevCluster

IS_DECLARED = "--undeclared" not in sys.argv
REGIONS = ("east", "west", "europe")
INITIAL_NODES = tuple(f"{region}-node-0" for region in REGIONS)


class ClusterRestore:
    """Starts a new history. Each node keeps its old cluster.yaml, as on a host of its own, until it is restored or wiped.

    backup_cluster_file, if given, is the cluster.yaml of the backup, which the nodes then get with the new history.
    """

    def __init__(self, cluster: DevCluster, backup_cluster_file: str | None = None) -> None:
        self.cluster = cluster
        node_files = {path: path.read_text() for path in cluster.directory.glob("nodes/*/cluster.yaml")}
        if IS_DECLARED:
            cluster.run_kivo("node", "new-history")
        self.cluster_file = (cluster.directory / "cluster.yaml").read_text()
        if backup_cluster_file is not None:
            self.cluster_file = backup_cluster_file + "".join(line for line in self.cluster_file.splitlines(True) if line.startswith("history:"))
        for path, content in node_files.items():
            path.write_text(content)

    def restore_nodes(self, names: Iterable[str] = INITIAL_NODES) -> None:
        for name in names:
            self.replace_disk("restore", name)
            if IS_DECLARED:
                self.cluster.run_kivo("node", "stamp-history", "--config", self.cluster.directory / "nodes" / name / "node.yaml")

    def wipe_nodes(self, names: Iterable[str]) -> None:
        for name in names:
            self.replace_disk("wipe", name)

    def replace_disk(self, action: str, name: str) -> None:
        self.cluster.inject_fault(action, name)
        (self.cluster.directory / "nodes" / name / "cluster.yaml").write_text(self.cluster_file)
