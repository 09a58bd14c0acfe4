"""Trigger: east and west are restored from one backup while europe is unreachable. They form a quorum and acknowledge a save. Europe returns with its disk.
Expected: they form no quorum (runbook), or the history that they continued prevails (docs/replication.md, Witnesses).
Actual: both discard their replicas when europe answers. No shard ever has a quorum again, with or without europe, so the acknowledged file is lost.
The control wipes europe before it returns.
"""


from devcluster import DevCluster, PromiseBroken, run_script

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

        for region in ("east", "west"):
            cluster.inject_fault("restore", region)
            cluster.inject_fault("start", region)
        source_path = cluster.scratch / "file"
        source_path.write_text(CONTENT)
        result = cluster.run_kivo("cp", "--config", cluster.directory / "clients/east/client.yaml", source_path, "kivo:/file", check=False, timeout=30)
        if result.returncode != 0 and not is_control:
            return

        if is_control:
            cluster.inject_fault("wipe", "europe")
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
