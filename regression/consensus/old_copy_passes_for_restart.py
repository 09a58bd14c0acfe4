"""Trigger: east's disk is copied while all nodes are down. East and west then save a file. West is lost, east restarts on the copy, and europe starts.
Expected: a read returns the saved content, or fails.
Actual: it returns the old content. The two disks are exactly those of the control, which skips the save and must resume without west.
"""

import time

from devcluster import DevCluster, PromiseBroken, run_script


def check(is_control: bool) -> None:
    with DevCluster("--shards", "4") as cluster:
        expected = "version 1"
        (cluster.west / "file").write_text(expected)
        for mount in ("east-0", "west-0", "europe-0"):
            cluster.inject_fault("stop", mount)
        time.sleep(3)
        cluster.inject_fault("kill", "all")
        cluster.inject_fault("snapshot", "east")
        if not is_control:
            for target in ("east", "west", "west-0"):
                cluster.inject_fault("start", target)
            expected = "version 2"
            (cluster.west / "file").write_text(expected)
            cluster.inject_fault("kill", "west")
        cluster.inject_fault("restore", "east")
        for target in ("east", "europe", "europe-0"):
            cluster.inject_fault("start", target)
        read = cluster.run_command("cat", cluster.europe / "file", check=is_control)
        if read.returncode == 0 and read.stdout != expected:
            raise PromiseBroken(f"{expected!r} or an error", repr(read.stdout))


run_script(check)
