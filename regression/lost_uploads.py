"""The steps of scripts in which europe loses the create of a file, and ignores the error of its close."""

import contextlib
import time
from collections.abc import Iterator
from pathlib import Path

from devcluster import DevCluster
from polling import wait_until


def prepare_directory(directory: Path) -> None:
    """Leaves directory empty, and its path cached, so that the next open in it needs no other region."""
    # Europe owns its directories only after its failback.
    time.sleep(9)
    directory.mkdir(parents=True, exist_ok=True)
    for index in range(3):
        (directory / f"earlier{index}").write_text("earlier")
        (directory / f"earlier{index}").unlink()


@contextlib.contextmanager
def lose_create(cluster: DevCluster, path: Path, is_control: bool) -> Iterator[bool]:
    """Saves "first," at path while europe is cut off, and runs the block before the heal. Yields whether open and write have succeeded."""
    if not is_control:
        cluster.inject_fault("partition", "europe")
    is_written = False
    with contextlib.suppress(OSError), open(path, "wb", buffering=0) as file:
        is_written = file.write(b"first,") == 6
    if not is_control:
        # The cluster ends the session some seconds after the mount has.
        time.sleep(10)
    yield is_written
    cluster.inject_fault("heal", "all")
    wait_until(lambda: cluster.run_command("mktemp", "-p", cluster.europe, check=False).returncode == 0, "europe has a session")
