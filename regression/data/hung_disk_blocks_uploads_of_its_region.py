"""While the disk of a node hangs, a mount of its region needs 25 to 51 s to save a file above 4 KiB.

Trigger: the file system of west's node is frozen. 10 s later, west's mount and then a new one each save two files of 300 KB. The control kills that node instead.
Expected: close returns within 30 s.
"""

import contextlib
import subprocess
import threading
import time
from pathlib import Path

from devcluster import DevCluster, PromiseBroken, run_script
from hung_disks import freeze_disk, move_to_loop_device

NODE = "west-node-0"
FAILOVER_DURATION = 10
SAVE_TIMEOUT = 30
SAVE_COUNT = 2


def check(is_control: bool) -> None:
    with DevCluster("--shards", "4") as cluster, contextlib.ExitStack() as cleanup:
        move_to_loop_device(cluster, NODE, cleanup)
        if is_control:
            cluster.inject_fault("kill", NODE)
        else:
            freeze_disk(cluster, NODE, cleanup)
        time.sleep(FAILOVER_DURATION)
        new_mount = cluster.scratch / "mount"
        new_mount.mkdir()
        configuration_path = cluster.directory / "clients/west/client.yaml"
        cluster.run_kivo("mount", "--config", configuration_path, "--detach", "--log-file", cluster.scratch / "mount.log", new_mount)
        cleanup.callback(subprocess.run, ["umount", "--lazy", new_mount])
        saved_paths = []

        def save_file(path: Path) -> None:
            path.write_bytes(b"x" * 300_000)
            saved_paths.append(path)

        for path in (mount / f"upload-{mount.name}-{index}" for mount in (cluster.west, new_mount) for index in range(SAVE_COUNT)):
            writer = threading.Thread(target=save_file, args=[path], daemon=True)
            writer.start()
            writer.join(SAVE_TIMEOUT)
            if path not in saved_paths:
                raise PromiseBroken(f"a save of {path.name} within {SAVE_TIMEOUT} s", "none")


run_script(check)
