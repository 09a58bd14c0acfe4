"""A node that is cut off, or whose disk hangs, keeps serving a revoked certificate.

Trigger: the file system of west's node is frozen, or with --partition west is cut off. A certificate is then revoked. The control has no fault.
Expected: once `kivo cert revoke` has returned, a snapshot mount with that certificate reads no file that it has not read before.
"""

import contextlib
import os
import subprocess
import sys
import threading

from devcluster import DevCluster, PromiseBroken, run_script
from hung_disks import freeze_disk, move_to_loop_device

NODE = "west-node-0"
CONTENT = b"secret" * 20_000
READ_TIMEOUT = 20


def check(is_control: bool) -> None:
    with DevCluster("--shards", "4") as cluster, contextlib.ExitStack() as cleanup:
        move_to_loop_device(cluster, NODE, cleanup)
        (cluster.west / "directory").mkdir()
        (cluster.west / "directory/file").write_bytes(CONTENT)
        (cluster.west / "warmup").write_bytes(CONTENT)
        cluster.run_kivo("snapshot", "create", "first")
        configuration_path = cluster.run_kivo("cert", "issue", "leaked", "--region", "west").stdout.strip()
        mount = cluster.scratch / "snapshots"
        mount.mkdir()
        cluster.run_kivo("mount", "--snapshots", "--config", configuration_path, "--detach", mount)
        cleanup.callback(subprocess.run, ["umount", "--lazy", mount])
        snapshot_descriptor = os.open(mount / "first", os.O_PATH)
        # This opens the stream that the second read uses.
        if (mount / "first/warmup").read_bytes() != CONTENT:
            raise RuntimeError("the snapshot has another content")
        if not is_control and "--partition" in sys.argv:
            cluster.inject_fault("partition", "west")
        elif not is_control:
            freeze_disk(cluster, NODE, cleanup)
        print(cluster.run_kivo("cert", "revoke", "leaked").stdout.strip())
        contents = []

        def read_file() -> None:
            with contextlib.suppress(OSError), open(os.open("directory/file", os.O_RDONLY, dir_fd=snapshot_descriptor), "rb") as file:
                contents.append(file.read())

        reader = threading.Thread(target=read_file, daemon=True)
        reader.start()
        reader.join(READ_TIMEOUT)
        os.close(snapshot_descriptor)
        if contents:
            raise PromiseBroken("no data for a revoked certificate", f"{len(contents[0])} bytes")


run_script(check)
