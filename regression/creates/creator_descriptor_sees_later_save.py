"""Trigger: europe creates a file with O_RDWR in its own directory, and keeps it open. Another mount then saves data in it.
Expected: sendfile through the creator's descriptor, which asks the daemon for no size, returns that data. The control calls fsync first.
"""

import os
import tempfile
import time

from devcluster import DevCluster, PromiseBroken, run_script


def check(is_control):
    with DevCluster("--shards", "4", "--mounts-per-region", "2") as cluster:
        # Europe owns its directories only after its failback.
        time.sleep(8)
        for mount_name in ("europe-1", "east-0"):
            (cluster.europe / mount_name).mkdir()
            (cluster.europe / mount_name / "earlier").write_bytes(b"earlier")
            descriptor = os.open(cluster.europe / mount_name / "file", os.O_RDWR | os.O_CREAT, 0o644)
            if is_control:
                os.fsync(descriptor)
            (cluster.get_mount(mount_name) / mount_name / "file").write_bytes(b"saved")
            with tempfile.TemporaryFile() as copy:
                os.sendfile(copy.fileno(), descriptor, 0, 100)
                content = os.pread(copy.fileno(), 100, 0)
            os.close(descriptor)
            if content != b"saved":
                raise PromiseBroken(f"b'saved' after the save of {mount_name}", repr(content))


run_script(check)
