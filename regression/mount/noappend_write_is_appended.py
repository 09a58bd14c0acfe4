"""pwritev2 with RWF_NOAPPEND (Linux 6.9) on an O_APPEND descriptor is saved at the end of the file.

Trigger: a program updates the header of its log at offset 0 with RWF_NOAPPEND, and calls fsync.
Expected: the header is replaced, or the call fails. Actual: the call succeeds, the header is unchanged and the bytes are
appended, because the daemon decides by the descriptor's O_APPEND. --control clears O_APPEND with fcntl instead.
"""

import fcntl
import os

from devcluster import DevCluster, PromiseBroken, run_script

RWF_NOAPPEND = 0x20


def check(is_control: bool) -> None:
    with DevCluster("--shards", "4") as cluster:
        with open(cluster.east / "log", "ab", buffering=0) as log:
            log.write(b"count=0\nrecord\n")
            if is_control:
                fcntl.fcntl(log, fcntl.F_SETFL, 0)
            try:
                os.pwritev(log.fileno(), [b"count=1\n"], 0, 0 if is_control else RWF_NOAPPEND)
            except OSError:
                return
            os.fsync(log.fileno())
        expected, actual = b"count=1\nrecord\n", (cluster.west / "log").read_bytes()
        if actual != expected:
            raise PromiseBroken(repr(expected), repr(actual))


run_script(check)
