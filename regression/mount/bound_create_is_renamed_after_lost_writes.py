"""A file whose writes died with the daemon replaces a saved file, if its create had raced with another region's.

Trigger: west and europe open one absent name with O_CREAT | O_APPEND at once. The mount whose create was bound to the
other's file later has an unsaved write when its daemon is killed. Expected: rename fails with EIO. Actual: it succeeds,
because the new daemon marks the create's unused inode number as lost. --control opens an existing file.
"""

import contextlib
import os
import re
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from devcluster import DevCluster, PromiseBroken, run_script

FLAGS = os.O_WRONLY | os.O_CREAT | os.O_APPEND


def open_file(path: Path) -> tuple[int, int]:
    """Returns a descriptor and the inode number of the reply to its open."""
    descriptor = os.open(path, FLAGS, 0o644)
    (inode,) = re.findall(r"^ino:\s*(\d+)", Path(f"/proc/self/fdinfo/{descriptor}").read_text(), re.MULTILINE)
    return descriptor, int(inode)


def open_bound_create(cluster: DevCluster) -> tuple[Path, int]:
    for index in range(100):
        paths = [mount / f"output-{index}" for mount in (cluster.west, cluster.europe)]
        if any(path.exists() for path in paths):
            raise RuntimeError(f"{paths[0].name} exists")
        with ThreadPoolExecutor() as executor:
            opened = list(executor.map(open_file, paths))
        bound = None
        for path, (descriptor, inode) in zip(paths, opened):
            os.fsync(descriptor)
            if os.stat(path).st_ino == inode:
                os.close(descriptor)
            else:
                bound = path, descriptor
        if bound:
            return bound
    raise RuntimeError("no create was bound to another file")


def check(is_control: bool) -> None:
    with DevCluster("--shards", "4") as cluster:
        old_content = b"old and complete\n"
        (cluster.east / "report").write_bytes(old_content)
        if is_control:
            (cluster.west / "output").touch()
            path, descriptor = cluster.europe / "output", os.open(cluster.europe / "output", FLAGS)
        else:
            path, descriptor = open_bound_create(cluster)
        os.write(descriptor, b"first half, ")
        os.fsync(descriptor)
        time.sleep(3)
        os.write(descriptor, b"second half\n")
        cluster.inject_fault("kill", path.parent.name)
        with contextlib.suppress(OSError):  # Shells ignore this error.
            os.close(descriptor)
        time.sleep(5)
        with contextlib.suppress(OSError):
            os.rename(path, path.parent / "report")
        content = (cluster.east / "report").read_bytes()
        if content not in (old_content, b"first half, second half\n"):
            raise PromiseBroken("the old or the whole new content", repr(content))


run_script(check)
