"""A file that fsync has saved through another descriptor is marked as having lost writes when the daemon dies.

Trigger: a program writes a file, and saves it with fsync on a second descriptor, as `sync FILE` and PostgreSQL do.
The daemon dies less than 0.5 s later, while the first descriptor is open. Nothing was lost.
Promises: the data is saved once fsync succeeds, and only descriptors with unsaved writes fail after a restart.
Expected: close succeeds, and another mount can rename the file.
Control: the daemon dies 1.5 s later.
"""

import os
import signal
import time

from devcluster import DevCluster, PromiseBroken, run_script

CONTENT = b"record\n" * 1000


def check(is_control: bool) -> None:
    with DevCluster("--shards", "4") as cluster:
        failures = []
        for index in range(3):
            path = cluster.east / f"file{index}"
            path.write_bytes(bytes(len(CONTENT)))
            daemon_pid = cluster.get_daemon_pid("east-0")
            writer, other = os.open(path, os.O_RDWR), os.open(path, os.O_RDWR)
            os.write(writer, CONTENT)
            os.fsync(other)
            time.sleep(1.5 if is_control else 0)
            os.kill(daemon_pid, signal.SIGKILL)
            remote = cluster.west / path.name
            for name, call in (("close", lambda: os.close(writer)), ("rename", lambda: remote.rename(remote.with_suffix(".done")))):
                try:
                    call()
                except OSError as error:
                    failures.append(f"{name} of {path.name}: {error.strerror}")
            if (remote if remote.exists() else remote.with_suffix(".done")).read_bytes() != CONTENT:
                raise PromiseBroken("the saved content", "other content")
            time.sleep(1)
        if failures:
            raise PromiseBroken("no error, since every byte was saved", str(failures))


run_script(check)
