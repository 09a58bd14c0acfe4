"""An open unlinked file is lost at a restart of the daemon, if it was opened just after another mount's rename.

Trigger: east sees a job, west renames it, east opens the new name within 2 s, west unlinks it, and east's daemon is killed.
Expected: the read-only descriptor keeps working. Actual: every read fails with EIO, because the new daemon retains the
descriptor's alias number instead of its inode. --control renames on east.
"""

import os

from devcluster import DevCluster, PromiseBroken, run_script


def check(is_control: bool) -> None:
    with DevCluster("--shards", "4") as cluster:
        (cluster.west / "job.new").write_bytes(b"job")
        os.stat(cluster.east / "job.new")
        renaming_mount = cluster.east if is_control else cluster.west
        os.rename(renaming_mount / "job.new", renaming_mount / "job.ready")
        descriptor = os.open(cluster.east / "job.ready", os.O_RDONLY)
        os.unlink(cluster.west / "job.ready")
        cluster.inject_fault("kill", "east-0")
        try:
            content = os.read(descriptor, 100)
        except OSError as error:
            raise PromiseBroken("b'job'", str(error)) from error
        finally:
            os.close(descriptor)
        if content != b"job":
            raise PromiseBroken("b'job'", repr(content))


run_script(check)
