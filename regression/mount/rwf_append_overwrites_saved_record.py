"""pwritev2 with RWF_APPEND overwrites a record that another mount saved seconds earlier.

Trigger: east has a log open without O_APPEND, west appends a record and closes, and 5 s later east appends with RWF_APPEND.
Expected: both records, or an error. Actual: east's record replaces west's, because the kernel takes the offset from its
cached size, which nothing refreshes for a write-only descriptor. No calls overlap. --control opens with O_APPEND.
"""

import os
import time

from devcluster import DevCluster, PromiseBroken, run_script


def check(is_control: bool) -> None:
    with DevCluster("--shards", "4") as cluster:
        (cluster.east / "log").write_bytes(b"head\n")
        descriptor = os.open(cluster.east / "log", os.O_WRONLY | os.O_APPEND if is_control else os.O_WRONLY)
        with open(cluster.west / "log", "ab") as log:
            log.write(b"west\n")
        time.sleep(5)
        expected = [b"head\nwest\neast\n"]
        try:
            os.pwritev(descriptor, [b"east\n"], 0, os.RWF_APPEND)
            os.close(descriptor)
        except OSError:
            expected.append(b"head\nwest\n")
        if (content := (cluster.europe / "log").read_bytes()) not in expected:
            raise PromiseBroken(repr(expected[0]), repr(content))


run_script(check)
