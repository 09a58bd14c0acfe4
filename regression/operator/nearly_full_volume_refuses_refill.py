"""After a daemon restart, writes that wait for their commits cannot fill an emptied file of a full tenant.

Trigger: as in new_session_ends_overwrite_reservation, on a volume that is nearly full and still has room for the file.
Promise (docs/operations/tenants.md, Quotas): a descriptor can write again what it has removed.
Expected: the file has its previous size. The control has no fault.
"""

from devcluster import DevCluster, run_script
from interrupted_overwrites import empty_files, require_refills
from polling import wait_until

# A store of 256 MiB takes 90% of that, and is nearly full with less than 16 MiB left. This leaves about 12 MiB.
FILLER_SIZE = 218 << 20


def check(is_control: bool) -> None:
    with DevCluster("--shards", "2", "--capacity", "256MiB") as cluster:
        (cluster.east / "filler").write_bytes(b"f" * FILLER_SIZE)
        descriptors = empty_files(cluster, ["large_writes"])
        wait_until(lambda: cluster.sum_metric("east-node-0", "kivo_chunk_weight") == 0, "the volume is nearly full")
        require_refills(cluster, descriptors, is_control)


run_script(check)
