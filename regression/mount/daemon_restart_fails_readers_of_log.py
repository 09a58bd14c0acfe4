"""After a restart of the daemon, a read-only descriptor fails for good if another descriptor of its file had unsaved writes.

Trigger: a reader opens a saved log with O_RDONLY, and reads nothing yet. A logger on the same mount appends a line. The daemon dies.
The reader depends on nothing that was lost, and would keep working after the end of a session (docs/semantics.md).
Expected: the reader reads the saved lines. With --mapping it does so through a read-only mapping, and gets no SIGBUS.
Control: the logger appends to another file.
"""

import contextlib
import mmap
import os
import signal
import sys

from devcluster import DevCluster, PromiseBroken, run_script

SAVED = b"saved line\n" * 1000


def read_mapping(descriptor: int) -> str:
    if (pid := os.fork()) == 0:
        os._exit(mmap.mmap(descriptor, len(SAVED), prot=mmap.PROT_READ)[:] != SAVED)
    status = os.waitstatus_to_exitcode(os.waitpid(pid, 0)[1])
    return signal.Signals(-status).name if status < 0 else "wrong content" * status


def read_descriptor(descriptor: int) -> str:
    try:
        return "wrong content" * (os.pread(descriptor, len(SAVED), 0) != SAVED)
    except OSError as error:
        return str(error)


def check(is_control: bool) -> None:
    with DevCluster("--shards", "4") as cluster:
        for name in ("log", "other"):
            (cluster.east / name).write_bytes(SAVED)
        reader = os.open(cluster.east / "log", os.O_RDONLY)
        daemon_pid = cluster.get_daemon_pid("east-0")
        logger = os.open(cluster.east / ("other" if is_control else "log"), os.O_WRONLY | os.O_APPEND)
        os.write(logger, b"unsaved line\n")
        os.kill(daemon_pid, signal.SIGKILL)
        for call in (os.fsync, os.close):
            with contextlib.suppress(OSError):
                call(logger)
        if not (cluster.east / "log").read_bytes().startswith(SAVED):
            raise RuntimeError("a new descriptor does not read the saved lines")
        if failure := (read_mapping if "--mapping" in sys.argv else read_descriptor)(reader):
            raise PromiseBroken("the saved lines through the read-only descriptor", failure)


run_script(check)
