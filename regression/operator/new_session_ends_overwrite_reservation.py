"""After a daemon restart, a descriptor that has emptied a file of a full tenant cannot fill it again, so the saved file is destroyed.

Trigger: descriptors are opened with O_TRUNC as by `dump > file`, and the daemon restarts (--partition: the session ends) before they write.
They then write small or large blocks, call posix_fallocate, append, or are opened again through /dev/fd, as by `dump -o /dev/stdout > file`.
Promise (docs/operations/tenants.md, Quotas): a descriptor can write again what it has removed.
Expected: each file has its previous size. The control has no fault.
"""

from devcluster import DevCluster, run_script
from interrupted_overwrites import OPEN_FLAGS, empty_files, require_refills


def check(is_control: bool) -> None:
    with DevCluster("--shards", "2") as cluster:
        require_refills(cluster, empty_files(cluster, list(OPEN_FLAGS)), is_control)


run_script(check)
