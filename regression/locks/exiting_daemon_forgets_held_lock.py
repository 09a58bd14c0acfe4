"""Trigger: a process holds a lock on byte 0, and keeps unlocking byte 10 while its mount's daemon exits on SIGTERM.
Expected: once another mount holds byte 0, a write by the first holder fails.
The control does not unlock byte 10.
"""

import contextlib
import errno
import fcntl
import os
import signal

from devcluster import DevCluster, PromiseBroken, run_script
from polling import wait_until


def check(is_control: bool) -> None:
    with DevCluster("--shards", "4") as cluster:
        (cluster.east / "file").write_text("first")
        with open(cluster.west / "file", "r+b", buffering=0) as holder, open(cluster.east / "file", "r+b", buffering=0) as successor:
            fcntl.lockf(holder, fcntl.LOCK_EX, 1, 0)
            old_pid = cluster.get_daemon_pid("west-0")
            os.kill(old_pid, signal.SIGTERM)

            def has_new_daemon() -> bool:
                if not is_control:
                    with contextlib.suppress(OSError):
                        fcntl.lockf(holder, fcntl.LOCK_UN, 1, 10)
                return cluster.get_daemon_pid("west-0") != old_pid

            wait_until(has_new_daemon, "west-0 has a new daemon", interval=0.001)
            fcntl.lockf(successor, fcntl.LOCK_EX, 1, 0)
            try:
                with open(cluster.west / "guarded", "wb", buffering=0) as guarded:
                    guarded.write(b"stale")
            except OSError as error:
                if error.errno != errno.EIO:
                    raise
            else:
                raise PromiseBroken("EIO", "a saved write under a lock that another mount holds")
            finally:
                with contextlib.suppress(OSError):
                    holder.close()


run_script(check)
