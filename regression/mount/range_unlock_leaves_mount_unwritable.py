"""After a restart of the daemon, unlocking a lost byte-range lock does not release it.

Trigger: a process locks byte 0, the daemon is killed, and the process unlocks byte 0 and keeps the descriptor.
Expected: the mount accepts changes again after the unlock. Actual: every change by any process gets EIO until the
descriptor is closed, because only an unlock of the whole file counts. --control locks and unlocks the whole file.
"""

import contextlib
import fcntl
import os
import time

from devcluster import DevCluster, PromiseBroken, run_script


def check(is_control: bool) -> None:
    with DevCluster("--shards", "4") as cluster:
        (cluster.east / "locked").write_bytes(b"data")
        descriptor, length = os.open(cluster.east / "locked", os.O_RDWR), 0 if is_control else 1
        fcntl.lockf(descriptor, fcntl.LOCK_EX, length)
        cluster.restart_daemon("east-0")
        with contextlib.suppress(OSError):  # The unlock reports the loss.
            fcntl.lockf(descriptor, fcntl.LOCK_UN, length)
        time.sleep(12)
        try:
            (cluster.east / "unrelated").write_bytes(b"data")
        except OSError as error:
            raise PromiseBroken("a writable mount 12 s after the unlock", str(error)) from error
        finally:
            with contextlib.suppress(OSError):
                os.close(descriptor)


run_script(check)
