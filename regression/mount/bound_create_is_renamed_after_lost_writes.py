"""A file whose writes died with the daemon replaces a saved file, if its create had raced with another region's.

Trigger: west and europe open one absent name with O_CREAT | O_APPEND at once. The mount that did not create the file
later has an unsaved write when its daemon is killed. Expected: both opens return the file's inode number, and rename
fails with EIO. --control opens an existing file.
"""

import contextlib
import os
import re
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from devcluster import DevCluster, PromiseBroken, run_script

FLAGS = os.O_WRONLY | os.O_CREAT | os.O_APPEND
MODES = [0o600, 0o700]


def open_file(path: Path, mode: int) -> tuple[int, int]:
    """Returns a descriptor and the inode number of the reply to its open."""
    descriptor = os.open(path, FLAGS, mode)
    (inode,) = re.findall(r"^ino:\s*(\d+)", Path(f"/proc/self/fdinfo/{descriptor}").read_text(), re.MULTILINE)
    return descriptor, int(inode)


def open_losing_create(cluster: DevCluster) -> tuple[Path, int]:
    """Returns the descriptor of a create that both mounts sent. Each asks for another mode, which identifies the winner."""
    paths = [mount / "output" for mount in (cluster.west, cluster.europe)]
    if any(path.exists() for path in paths):
        raise RuntimeError(f"{paths[0].name} exists")
    with ThreadPoolExecutor() as executor:
        opened = list(executor.map(open_file, paths, MODES))
    for descriptor, _ in opened:
        os.fsync(descriptor)
    status = os.stat(paths[0])
    if (inodes := {inode for _, inode in opened}) != {status.st_ino}:
        raise PromiseBroken(f"inode {status.st_ino} from both opens", str(inodes))
    winner = MODES.index(status.st_mode & 0o777)
    os.close(opened[winner][0])
    return paths[1 - winner], opened[1 - winner][0]


def check(is_control: bool) -> None:
    with DevCluster("--shards", "4") as cluster:
        old_content = b"old and complete\n"
        (cluster.east / "report").write_bytes(old_content)
        if is_control:
            (cluster.west / "output").touch()
            path, descriptor = cluster.europe / "output", os.open(cluster.europe / "output", FLAGS)
        else:
            path, descriptor = open_losing_create(cluster)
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
