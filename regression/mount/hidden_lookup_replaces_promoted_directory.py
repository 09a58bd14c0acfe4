"""A hidden caller's stat detaches a new mount and invalidates a new working directory, long after another mount's move.

Trigger: the daemon has its own PID namespace, and a process has site/public open. West replaces site by site/public, while this mount
creates files beside site, so the directory gets a second node. When all is quiet, a process
enters the new path and mounts a tmpfs below it. Then the new path is looked up beside a create again.
Expected: getcwd works and the tmpfs stays, because no name has changed since. The control replaces site by other/public.
"""

import contextlib
import itertools
import os
import threading
import time
from collections.abc import Iterator
from pathlib import Path

from devcluster import DevCluster, PromiseBroken, run_script
from extra_mount import ExtraMount

THREAD_COUNT = 3


@contextlib.contextmanager
def create_in_background(directory: Path) -> Iterator[None]:
    stop, indexes = threading.Event(), itertools.count(time.time_ns())

    def create_files() -> None:
        while not stop.is_set():
            (directory / f"file{next(indexes)}").touch(exist_ok=False)

    threads = [threading.Thread(target=create_files) for _ in range(THREAD_COUNT)]
    for thread in threads:
        thread.start()
    try:
        yield
    finally:
        stop.set()
        for thread in threads:
            thread.join()


def repeat_lookup(path: Path) -> None:
    for _ in range(15):
        path.stat()
        time.sleep(0.1)


def check(is_control: bool) -> None:
    failures = []
    with DevCluster("--shards", "4") as cluster, ExtraMount(cluster, is_hidden=True) as mount:
        source = "other/public" if is_control else "site/public"
        (cluster.west / "site").mkdir()
        (cluster.west / source / "cache").mkdir(parents=True)
        holder = os.open(mount.path / source, os.O_RDONLY)
        with create_in_background(mount.path):
            os.rename(cluster.west / source, cluster.west / "next")
            os.rename(cluster.west / "site", cluster.west / "previous")
            os.rename(cluster.west / "next", cluster.west / "site")
            repeat_lookup(mount.path / "site")
        time.sleep(5)
        cluster.run_command("mount", "-t", "tmpfs", "tmpfs", mount.path / "site/cache")
        os.chdir(mount.path / "site")
        assert os.path.ismount(mount.path / "site/cache") and os.getcwd() == str(mount.path / "site")
        with create_in_background(mount.path):
            repeat_lookup(mount.path / "site")
        try:
            os.getcwd()
        except OSError as error:
            failures.append(f"getcwd: {error.strerror}")
        (mount.path / "site/cache/private").touch()
        if (cluster.west / "site/cache/private").exists():
            failures.append("a file for the tmpfs was created in the volume")
        os.chdir("/")
        os.close(holder)
    if failures:
        raise PromiseBroken("the working directory and the mount to stay", str(failures))


run_script(check)
