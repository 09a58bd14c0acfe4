"""Trigger: `kivo quota set` on a directory while a mount has the write lease of a file in it.
Expected: each write either fails with EDQUOT or is stored, and close succeeds. The control sets the quota before the open.
"""

import errno
import os

from devcluster import DevCluster, PromiseBroken, run_script


def check(is_control: bool) -> None:
    with DevCluster("--shards", "4") as cluster:
        (cluster.east / "blog").mkdir()
        if is_control:
            cluster.run_kivo("quota", "set", "/blog", "--size", "16MiB")
        descriptor = os.open(cluster.east / "blog/file", os.O_CREAT | os.O_WRONLY)
        accepted_size = os.write(descriptor, b"head")
        os.fsync(descriptor)
        cluster.run_kivo("quota", "set", "/blog", "--size", "16MiB")
        try:
            while accepted_size < 600 << 20:
                accepted_size += os.write(descriptor, bytes(1 << 20))
        except OSError as error:
            if error.errno != errno.EDQUOT:
                raise
        close_errno = 0
        try:
            os.close(descriptor)
        except OSError as error:
            close_errno = error.errno
        stored_size = (cluster.west / "blog/file").stat().st_size
        if close_errno or stored_size != accepted_size:
            raise PromiseBroken(f"the {accepted_size} accepted bytes", f"{stored_size} bytes, and errno {close_errno} from close")


run_script(check)
