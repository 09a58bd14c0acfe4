"""A hidden caller's read into a shared mapping is lost if it starts while another mount recalls the mapped file.

Trigger: the caller reads blocks into a mapping for up to 30 s, and west keeps overwriting a byte beyond it. No fault.
Expected: the mapping has each block. Actual: the recall has dropped pages that the read had pinned. With --control west writes nothing.
"""

import contextlib
import mmap
import os
import subprocess
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from devcluster import KIVO, DevCluster, PromiseBroken, run_script

SIZE = 64 << 10


@contextlib.contextmanager
def mount_in_pid_namespace(cluster: DevCluster, *wrapper: str) -> Iterator[Path]:
    """Mounts the volume in east from a new PID namespace, as a container does. wrapper precedes the command."""
    mount_point, state_path = cluster.scratch / "parent" / "mount", cluster.scratch / "mount.state"
    mount_point.mkdir(parents=True)
    configuration_path = cluster.directory / "clients" / "east" / "client.yaml"
    arguments = [KIVO, "mount", "--config", configuration_path, "--state-file", state_path, mount_point]
    process = subprocess.Popen(["unshare", "--pid", "--kill-child=TERM", *wrapper, *arguments], stderr=subprocess.DEVNULL)
    try:
        while not state_path.exists():
            if process.poll() is not None:
                raise RuntimeError(f"kivo mount exited with status {process.returncode}")
            time.sleep(0.1)
        yield mount_point
    finally:
        for parent in cluster.scratch.glob("parent*"):
            cluster.run_command("umount", "--lazy", parent / "mount", check=False)
        process.kill()


def check(is_control: bool) -> None:
    with DevCluster("--shards", "4") as cluster, mount_in_pid_namespace(cluster) as mount, ThreadPoolExecutor() as executor:
        content, stopped = os.urandom(2 * SIZE), threading.Event()
        (mount / "source").write_bytes(content)
        (mount / "destination").write_bytes(bytes(2 * SIZE))

        def overwrite_byte() -> None:
            while not is_control and not stopped.is_set():
                with open(os.open(cluster.west / "destination", os.O_WRONLY), "wb") as writer:
                    os.pwrite(writer.fileno(), b"w", SIZE)

        # O_APPEND makes the reads direct on every kernel.
        with open(mount / "source", "a+b") as source, open(mount / "destination", "r+b") as destination, mmap.mmap(destination.fileno(), SIZE) as mapping:
            writes, deadline, read_count = executor.submit(overwrite_byte), time.monotonic() + 30, 0
            try:
                while time.monotonic() < deadline:
                    read_count += 1
                    offset = read_count % SIZE
                    os.preadv(source.fileno(), [mapping], offset)
                    if mapping[:] != content[offset : offset + SIZE]:
                        raise PromiseBroken("the source's content", f"other bytes after read {read_count}")
            finally:
                stopped.set()
            writes.result()


run_script(check)
