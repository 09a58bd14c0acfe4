"""An open FIFO or directory is collected after its unlink, and fstat of its descriptor then fails.

Trigger: `mkfifo pipe; exec 3<>pipe; rm pipe`, and likewise an open directory; no fault.
Expected: fstat keeps working, as `cat <&3` and Python's open(3) need. Actual: ESTALE after 10 to 15 s, because only
regular files with a FUSE handle are reported as open. --control does not remove the names.
--restart also kills the daemon of the descriptors' mount.
"""

import errno
import os
import sys
import time

from devcluster import DevCluster, PromiseBroken, run_script


def check(is_control: bool) -> None:
    with DevCluster("--shards", "4") as cluster:
        os.mkfifo(cluster.east / "pipe")
        (cluster.east / "directory").mkdir()
        flags_by_name = {"pipe": os.O_RDWR, "directory": os.O_RDONLY}
        descriptors = {name: os.open(cluster.east / name, flags) for name, flags in flags_by_name.items()}
        if not is_control:
            (cluster.west / "pipe").unlink()
            (cluster.west / "directory").rmdir()
        if "--restart" in sys.argv:
            cluster.inject_fault("kill", "east-0")
        time.sleep(30)
        errors = {}
        for name, descriptor in descriptors.items():
            try:
                os.fstat(descriptor)
            except OSError as error:
                errors[name] = errno.errorcode[error.errno]
            os.close(descriptor)
        if errors:
            raise PromiseBroken("fstat to succeed on every open descriptor", str(errors))


run_script(check)
