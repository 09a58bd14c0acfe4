"""Trigger: after the disks were copied, a node is added to each region, and the initial nodes are drained. east-node-0 and west-node-0 start on their
copies, which the operator trusts, and a file is saved. They stop, and the added nodes start again, as after a reboot of all hosts.
Expected: a new client reads the saved file, or waits. The control starts the trusted nodes instead.
"""

from devcluster import DevCluster, PromiseBroken, run_script
from disk_rollback import SavedFiles, accept_rollback, copy_disks
from ports import reserve_address

REGIONS = ("east", "west", "europe")
RESTORED_NODES = ("east-node-0", "west-node-0")


def check(is_control: bool) -> None:
    with DevCluster("--shards", "2") as cluster:
        files = SavedFiles(cluster)
        copy_disks(cluster)
        for region in REGIONS:
            cluster.run_kivo("node", "add", region, reserve_address())
        cluster.inject_fault("start", "all")
        for region in REGIONS:
            cluster.run_kivo("node", "drain", f"{region}-node-0", timeout=180)
        for region in REGIONS:
            cluster.inject_fault("stop", f"{region}-0")
        cluster.inject_fault("kill", "all")
        for node in RESTORED_NODES:
            cluster.inject_fault("restore", node)
        accept_rollback(cluster, RESTORED_NODES)
        if not files.attempt_save("after-rollback", 60):
            raise RuntimeError("cannot save a file on the trusted disks")

        cluster.inject_fault("kill", "all")
        for node in RESTORED_NODES if is_control else [f"{region}-node-1" for region in REGIONS]:
            cluster.inject_fault("start", node)
        client_file, copy = cluster.directory / "clients/east/client.yaml", cluster.scratch / "copy"
        result = cluster.run_kivo("cp", "--config", client_file, "kivo:/after-rollback", copy, check=False, timeout=90)
        if "no such file" in result.stderr or result.returncode == 0 and copy.read_bytes() != files.contents["after-rollback"]:
            raise PromiseBroken("the saved content or a wait", repr(result.stderr[-70:]))


run_script(check)
