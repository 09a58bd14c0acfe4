"""A killed `kivo cp` that writes by system calls leaves a partial file, because a mount has no O_TMPFILE.

Trigger: SIGKILL while a large file is copied into a mount on which a lock is held. Expected: the destination has no incomplete file.
--control sends SIGTERM.
"""

import fcntl

from devcluster import DevCluster, run_script
from interrupted_copy import create_source, interrupt_copy


def check(is_control: bool) -> None:
    with DevCluster("--shards", "4") as cluster, open(cluster.east / "lock", "w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        interrupt_copy(create_source(cluster), cluster.east / "copies", is_control)


run_script(check)
