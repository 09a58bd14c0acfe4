"""sendfile misses a completed save for 0.5 s after a restarted daemon has its session.

Trigger: east has a file open and is paused. West appends to it and syncs, and east's daemon is killed.
Expected: once the next daemon answers, sendfile returns the new byte. Actual: nothing, until the first maintenance watches the file.
--control leaves out both faults.
"""

import os

from devcluster import DevCluster, PromiseBroken, run_script


def check(is_control: bool) -> None:
    with DevCluster("--shards", "4") as cluster:
        (cluster.west / "file").write_bytes(b"a")
        with open(cluster.east / "file", "rb") as reader, open(os.devnull, "wb") as output:
            if not is_control:
                cluster.inject_fault("pause", "east-0")
            with open(cluster.west / "file", "ab") as appender:
                appender.write(b"b")
            if not is_control:
                cluster.inject_fault("kill", "east-0")
            os.statvfs(cluster.east)
            if os.sendfile(output.fileno(), reader.fileno(), 1, 1) == 0:
                raise PromiseBroken("the appended byte", "the end of the file")


run_script(check)
