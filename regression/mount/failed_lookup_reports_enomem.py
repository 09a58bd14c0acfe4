"""A stat that waits for a mount that is cut off fails with ENOMEM.

Trigger: east is partitioned, and a process looks up a name of which the kernel has an outdated entry.
Expected: EIO once the session ends. Actual: ENOMEM, because with EIO Linux 6.1 and 6.12 detach the mounts on and below the name.
--control looks up a name that the kernel has no entry for.
"""

import errno
import os
import time

from devcluster import DevCluster, PromiseBroken, run_script


def check(is_control: bool) -> None:
    with DevCluster("--shards", "4") as cluster:
        (cluster.west / "file").touch()
        if not is_control:
            (cluster.east / "file").stat()
        (cluster.west / "file").unlink()
        time.sleep(5)
        cluster.east.stat()
        cluster.inject_fault("partition", "east-0")
        try:
            os.stat(cluster.east / "file")
        except OSError as error:
            if error.errno != errno.EIO:
                raise PromiseBroken("EIO", errno.errorcode[error.errno]) from None
        else:
            raise PromiseBroken("EIO", "success")
        finally:
            cluster.inject_fault("heal", "all")


run_script(check)
