"""shutil.move publishes a file that has lost writes if its process opens that file twice.

Trigger: west's daemon is killed while a page awaits its first save, and the program ignores the error of close. Then either another
thread reads the page once during the move, or the page has a second hard link in the tree.
Expected: no incomplete page at the destination. --control leaves the thread and the link out.
"""

import contextlib
import os
import shutil
import threading
import time
from pathlib import Path

from devcluster import DevCluster, PromiseBroken, run_script

FIRST_HALF, SECOND_HALF = b"first half, ", b"second half\n"


def read_during_copy(page: Path, destination: Path) -> None:
    while not destination.exists():
        time.sleep(0.002)
    with contextlib.suppress(OSError):
        page.read_bytes()


def check(is_control: bool) -> None:
    with DevCluster("--shards", "4") as cluster:
        descriptors, failures = {}, []
        for name in [f"{trigger}{index}" for trigger in ("thread", "link") for index in range(3)]:
            (directory := cluster.west / name / "a/b").mkdir(parents=True)
            descriptors[name] = os.open(directory / "page", os.O_WRONLY | os.O_CREAT, 0o644)
            if name.startswith("link") and not is_control:
                os.link(directory / "page", directory / "alias")
        for descriptor in descriptors.values():
            os.write(descriptor, FIRST_HALF + SECOND_HALF)
        cluster.inject_fault("kill", "west-0")
        for descriptor in descriptors.values():
            with contextlib.suppress(OSError):
                os.close(descriptor)
        for name in descriptors:
            source, destination = cluster.west / name, cluster.west / f"{name}.current"
            if name.startswith("thread") and not is_control:
                threading.Thread(target=read_during_copy, args=(source / "a/b/page", destination), daemon=True).start()
            try:
                shutil.move(source, destination)
                result = "success"
            except shutil.Error:
                result = "error"
            contents = {path.name: path.read_bytes() for path in (cluster.east / destination.name / "a/b").iterdir()}
            print(name, result, contents, "source:", source.exists() and (cluster.east / name / "a/b/page").read_bytes())
            if any(content != FIRST_HALF + SECOND_HALF for content in contents.values()):
                failures.append(name)
        if failures:
            raise PromiseBroken("no incomplete page at the destination", f"one in {failures}")


run_script(check)
