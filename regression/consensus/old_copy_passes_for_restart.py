"""Trigger: all nodes stop, and east's disk is copied. East and west save a file without europe. East then starts on the copy, with europe.
Expected: a read returns the saved content, or fails, and returns the saved content once west is back.
With --block-snapshot, the copy cannot be detected, and the operator runs `kivo node mark-copy`.
The control skips the save and the copy, and must resume without west.
"""

import os
import sys
import time

from devcluster import DevCluster, PromiseBroken, run_script
from polling import poll_until


def check(is_control: bool) -> None:
    with DevCluster("--shards", "4") as cluster:
        expected, node_directory = "version 1", cluster.directory / "nodes/east-node-0"
        (cluster.west / "file").write_text(expected)
        for mount in ("east-0", "west-0", "europe-0"):
            cluster.inject_fault("stop", mount)
        time.sleep(3)
        cluster.inject_fault("kill", "all")
        if not is_control:
            cluster.inject_fault("snapshot", "east")
            if "--block-snapshot" in sys.argv:
                os.link(node_directory / "data/copy-check", cluster.scratch / "copy-check")
            for target in ("east", "west", "west-0"):
                cluster.inject_fault("start", target)
            expected = "version 2"
            (cluster.west / "file").write_text(expected)
            cluster.inject_fault("kill", "west")
            cluster.inject_fault("restore", "east")
            if "--block-snapshot" in sys.argv:
                # A snapshot of the file system keeps the inode.
                os.replace(cluster.scratch / "copy-check", node_directory / "data/copy-check")
                cluster.run_kivo("node", "mark-copy", "--config", node_directory / "node.yaml")
        for target in ("east", "europe"):
            cluster.inject_fault("start", target)
        copy_path = cluster.scratch / "copy"

        def read_file() -> str | None:
            arguments = ("cp", "--config", cluster.directory / "clients/europe/client.yaml", "kivo:/file", copy_path)
            return copy_path.read_text() if cluster.run_kivo(*arguments, check=False, timeout=20).returncode == 0 else None

        if not is_control:
            if (actual := read_file()) not in (expected, None):
                raise PromiseBroken(f"{expected!r} or an error", repr(actual))
            cluster.inject_fault("start", "west")
        if (actual := poll_until(read_file, 60)) != expected:
            raise PromiseBroken(repr(expected), repr(actual))


run_script(check)
