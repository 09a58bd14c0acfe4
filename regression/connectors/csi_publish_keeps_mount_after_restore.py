"""NodePublishVolume reports success for a mount that a restore has left failing with EIO.

Trigger: the cluster is restored to a backup that is older than what a published mount has seen. The call is repeated, as the kubelet does.
Expected: the target path soon has the restored file. With --kill the mount's daemon also dies during the restore.
With --control the mount is cut off instead, until it fails with EIO. It must be kept then, so an open descriptor works again afterwards.
"""

import contextlib
import json
import os
import signal
import sys
import time
from collections.abc import Callable

from csi_driver import run_driver
from devcluster import DevCluster, PromiseBroken, run_script


def publish_until(publish: Callable[[], object], read: Callable[[], bytes], expected: bytes | str) -> None:
    """Repeats publish until read returns expected, or fails with that message."""
    deadline = time.monotonic() + 60
    while True:
        publish()
        try:
            actual: bytes | str = read()
        except OSError as error:
            actual = error.strerror
        if actual == expected:
            return
        if time.monotonic() > deadline:
            raise PromiseBroken(repr(expected), f"{actual!r} after 60 s of successful publishes")
        time.sleep(1)


def start_nodes(cluster: DevCluster, disk_action: str) -> None:
    cluster.inject_fault(disk_action, "all")
    cluster.inject_fault("start", "all")
    cluster.run_kivo("status", "--wait-healthy", "60s")


def check(is_control: bool) -> None:
    with DevCluster("--shards", "4", "--mounts-per-region", "0") as cluster, run_driver(cluster) as call, contextlib.ExitStack() as cleanup:
        target, volume_id = cluster.scratch / "target", call("create", "pvc-1").stdout
        path = target / "file"

        def publish() -> None:
            call("publish", volume_id, target)

        publish()
        cleanup.callback(call, "unpublish", volume_id, target)
        path.write_bytes(b"backed up")
        call("unpublish", volume_id, target)
        cluster.inject_fault("stop", "all")
        start_nodes(cluster, "snapshot")
        publish()
        path.write_bytes(b"later")

        if is_control:
            descriptor = os.open(path, os.O_RDONLY)
            cluster.inject_fault("partition", "east")
            publish_until(publish, path.read_bytes, "Input/output error")
            publish()
            cluster.inject_fault("heal", "all")
            publish_until(publish, lambda: os.pread(descriptor, 100, 0), b"later")
            return
        cluster.inject_fault("stop", "all")
        if "--kill" in sys.argv:
            state = json.loads(next((cluster.scratch / "mounts").glob("*.json")).read_text())
            os.kill(state["daemon_pid"], signal.SIGKILL)
        start_nodes(cluster, "restore")
        publish_until(publish, path.read_bytes, b"backed up")


run_script(check)
