"""Trigger: east and west are restored from one backup while europe is unreachable. They form a quorum and acknowledge a save. Europe returns with its disk.
Expected: they ignore europe, and the file stays readable.
Actual: both discard their replicas when europe answers. No shard ever has a quorum again, with or without europe, so the acknowledged file is lost.
The control wipes europe before it returns.
"""


from devcluster import DevCluster, PromiseBroken, run_script
from restore_procedure import ClusterRestore

CONTENT = "saved after the restore\n"


def read_file(cluster: DevCluster) -> str:
    copy_path = cluster.scratch / "copy"
    result = cluster.run_kivo("cp", "--config", cluster.directory / "clients/east/client.yaml", "kivo:/file", copy_path, check=False, timeout=30)
    return copy_path.read_text() if result.returncode == 0 else result.stderr


def check(is_control: bool) -> None:
    with DevCluster("--shards", "4", "--mounts-per-region", "0") as cluster:
        for action in ("stop", "snapshot", "start"):
            cluster.inject_fault(action, "all")
        cluster.run_kivo("status", "--wait-healthy", "60s")
        cluster.inject_fault("kill", "all")

        restore = ClusterRestore(cluster)
        for region in ("east", "west"):
            restore.restore_nodes([f"{region}-node-0"])
            cluster.inject_fault("start", region)
        source_path = cluster.scratch / "file"
        source_path.write_text(CONTENT)
        cluster.run_kivo("cp", "--config", cluster.directory / "clients/east/client.yaml", source_path, "kivo:/file", timeout=30)

        if is_control:
            restore.wipe_nodes(["europe-node-0"])
        cluster.inject_fault("start", "europe")
        print(cluster.run_kivo("status", "--wait-healthy", "30s", check=False).stdout[:900])
        if read_file(cluster) == CONTENT:
            return
        cluster.inject_fault("stop", "all")
        for region in ("east", "west"):
            cluster.inject_fault("start", region)
        if (actual := read_file(cluster)) != CONTENT:
            raise PromiseBroken(repr(CONTENT), f"{actual!r}, with europe and after a restart without it")


run_script(check)
