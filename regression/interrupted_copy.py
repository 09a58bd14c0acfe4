"""Interrupts `kivo cp` in the middle of a large file."""

import os
import signal
import subprocess
import time
from pathlib import Path

from devcluster import KIVO, DevCluster, PromiseBroken

FILE_SIZE = 256 << 20


def create_source(cluster: DevCluster) -> Path:
    source = cluster.scratch / "large"
    source.write_bytes(os.urandom(1 << 20) * (FILE_SIZE >> 20))
    return source


def get_written_size(pid: int) -> int:
    """Returns the bytes that the process has written to files and sockets."""
    return int(dict(line.split(": ") for line in Path(f"/proc/{pid}/io").read_text().splitlines())["wchar"])


def interrupt_copy(source: Path, destination: Path, is_control: bool) -> None:
    """Raises PromiseBroken if SIGKILL, or SIGTERM if is_control, leaves an incomplete file in the new directory destination."""
    destination.mkdir()
    command = subprocess.Popen([KIVO, "cp", "-q", source, destination])
    try:
        deadline = time.monotonic() + 60
        while get_written_size(command.pid) < FILE_SIZE // 32:
            if command.poll() is not None or time.monotonic() > deadline:
                raise RuntimeError("the command ended before the signal, or made no progress")
            time.sleep(0.001)
        command.send_signal(signal.SIGTERM if is_control else signal.SIGKILL)
        print(f"exit status {command.wait(60)}")
    finally:
        command.kill()
        command.wait()
    sizes = {path.name: path.stat().st_size for path in destination.iterdir()}
    if sizes not in ({}, {source.name: FILE_SIZE}):
        raise PromiseBroken("no file, or the complete copy", f"the sizes {sizes}")
