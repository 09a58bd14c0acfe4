"""If the disk of its state file is full, a mount whose daemon dies once kills every new daemon, and so stays unusable.

Trigger: the disk of a Kubernetes node fills up, and the daemon of a published volume then dies. The supervisor cannot write
the state file with the next daemon's ID.
Promise: if the daemon dies it is restarted, and containers keep running.
Expected: 15 s later, files can be saved through the mount. No file of the volume is on the full disk.
Control: the disk has space.
"""

import contextlib
import json
import os
import signal
import time

from csi_driver import run_driver
from devcluster import DevCluster, PromiseBroken, run_script

SAVE_COUNT = 5


def check(is_control: bool) -> None:
    with DevCluster("--shards", "4") as cluster:
        state_directory, target = cluster.scratch / "mounts", cluster.scratch / "target"
        state_directory.mkdir()
        cluster.run_command("mount", "-t", "tmpfs", "-o", "size=4m", "tmpfs", state_directory)
        try:
            with run_driver(cluster) as call_driver:
                volume_id = call_driver("create", "claim").stdout
                call_driver("publish", volume_id, target)
                try:
                    (state_path,) = state_directory.glob("*.json")
                    if not is_control:
                        with contextlib.suppress(OSError):
                            (state_directory / "other.log").write_bytes(bytes(8 << 20))
                    cluster.run_command("sh", "-c", f"echo saved > {target}/before")
                    os.kill(json.loads(state_path.read_text())["daemon_pid"], signal.SIGKILL)
                    time.sleep(15)
                    command = ["timeout", "-s", "KILL", "10", "dd", "if=/dev/zero", "bs=4k", "count=1", "conv=fsync", "status=none"]
                    results = [cluster.run_command(*command, f"of={target}/file{index}", check=False) for index in range(SAVE_COUNT)]
                finally:
                    (state_directory / "other.log").unlink(missing_ok=True)
                    call_driver("unpublish", volume_id, target)
        finally:
            cluster.run_command("umount", "--lazy", state_directory)
        if failures := [f"status {result.returncode} {result.stderr.strip()[-40:]}" for result in results if result.returncode != 0]:
            raise PromiseBroken(f"{SAVE_COUNT} saves", f"{len(failures)} failures: {failures}")


run_script(check)
