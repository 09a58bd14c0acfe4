"""ftruncate fails with EIO on a healthy mount whose daemon cannot see the caller.

Trigger: west appends to a log, and the hidden caller empties it by ftruncate, as copytruncate does, while other threads
of its mount call utimes on it. No fallocate, cached write or asynchronous write is involved.
Expected: ftruncate succeeds. Actual: EIO, because the other SETATTR consumes its probe. --control uses a mount that sees the caller.
"""

import contextlib
import ctypes
import os
import subprocess
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from devcluster import KIVO, DevCluster, PromiseBroken, run_script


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
        path = (cluster.east if is_control else mount) / "log"
        path.write_bytes(b"")
        deadline = time.monotonic() + 10

        def update_times() -> None:
            while time.monotonic() < deadline:
                os.utime(path)
                time.sleep(0.05)

        updates = [executor.submit(update_times) for _ in range(3)]
        call_count, errors = 0, []
        while time.monotonic() < deadline:
            with open(cluster.west / "log", "ab") as log:
                log.write(b"record\n")
            with open(os.open(path, os.O_WRONLY), "wb") as log:
                call_count += 1
                # os.ftruncate would repeat the call after EINTR.
                if ctypes.CDLL(None, use_errno=True).ftruncate(log.fileno(), ctypes.c_long(0)) != 0:
                    errors.append(os.strerror(ctypes.get_errno()))
        for update in updates:
            update.result()
        if errors:
            raise PromiseBroken("no failed ftruncate", f"{len(errors)} of {call_count}: {errors[0]}")


run_script(check)
