"""An append past the size limit of 1 PiB fails with EFBIG, and has no other effect.

Trigger: with no fault, a process appends to a sparse file of 1 PiB, while another descriptor of that mount holds a lock on an unrelated file.
Expected: write fails with EFBIG (docs/reference/limits.md), and the unlock succeeds.
--control: the file is 1 MiB smaller, so the append fits.
"""

import errno
import fcntl
import os

from devcluster import DevCluster, PromiseBroken, run_script
from tenant_mounts import get_errno

MAX_FILE_SIZE = 1 << 50


def check(is_control: bool) -> None:
    with DevCluster("--shards", "4") as cluster:
        sparse = cluster.west / "sparse"
        sparse.touch()
        os.truncate(sparse, MAX_FILE_SIZE - (1 << 20 if is_control else 0))
        holder = os.open(cluster.west / "session", os.O_RDWR | os.O_CREAT)
        fcntl.flock(holder, fcntl.LOCK_EX)
        os.write(holder, b"session")

        appender = os.open(sparse, os.O_WRONLY | os.O_APPEND)
        results = {
            "write": get_errno(lambda: os.write(appender, b"record")),
            "close": get_errno(lambda: os.close(appender)),
            "unlock": get_errno(lambda: fcntl.flock(holder, fcntl.LOCK_UN)),
            "rename": get_errno(lambda: os.rename(sparse, cluster.west / "renamed")),
        }
        os.close(holder)
        actual = {call: errno.errorcode[code] for call, code in results.items() if code}
        expected = {} if is_control else {"write": "EFBIG"}
        if actual != expected:
            raise PromiseBroken(f"the errors {expected}", str(actual))


run_script(check)
