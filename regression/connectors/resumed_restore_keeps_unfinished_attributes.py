"""Trigger: `kivo restore --keep-existing` of a deleted tree gets SIGINT, and is run again, as its message says.
A restore keeps owners, modes, times, links and extended attributes, and resumes when repeated.
Expected: once the second run has exited with 0, the tree equals that of the snapshot. Nobody else has changed it.
With --control the first run is not interrupted.
"""

import os
import signal
import subprocess
from pathlib import Path

from devcluster import KIVO, DevCluster, PromiseBroken, run_script
from polling import wait_until

DEPTH = 20


def describe_tree(root: Path) -> dict[str, dict[str, object]]:
    descriptions = {}
    for path in [root, *root.rglob("*")]:
        status = path.lstat()
        descriptions[str(path.relative_to(root))] = {
            "mode": oct(status.st_mode), "gid": status.st_gid, "mtime": status.st_mtime_ns, "nlink": status.st_nlink, "xattrs": os.listxattr(path),
        }
    return descriptions


def check(is_control: bool) -> None:
    with DevCluster("--shards", "4") as cluster:
        root = cluster.east / "sites/blog"
        deepest = root.joinpath(*["d"] * DEPTH)
        deepest.mkdir(parents=True)
        (root / "first-name").write_text("content")
        os.link(root / "first-name", deepest / "second-name")
        os.chown(root, 33, 33)
        os.chmod(root, 0o550)
        os.setxattr(root, "user.site", b"blog")
        os.chown(root.parent, 0, 100)
        os.chmod(root.parent, 0o2775)
        expected = describe_tree(root)
        cluster.run_kivo("snapshot", "create", "before")
        cluster.run_kivo("rm", "-r", "kivo:/sites/blog")

        arguments = ["restore", "--config", str(cluster.directory / "admin.yaml"), "--snapshot", "before", "--keep-existing", "/sites/blog"]
        first_run = subprocess.Popen([KIVO, *arguments], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        if not is_control:
            wait_until((root / "d/d").exists, "the restore has created three directories", interval=0.01)
            first_run.send_signal(signal.SIGINT)
        if first_run.wait(60) == 0 and not is_control:
            raise RuntimeError("the restore finished before the signal")
        cluster.run_kivo(*arguments)
        actual = describe_tree(cluster.west / "sites/blog")
        if differing_paths := [path for path in expected if actual.get(path) != expected[path]]:
            path = differing_paths[0]
            raise PromiseBroken(f"{expected[path]} for {path!r}", f"{actual.get(path)}; {len(differing_paths)} paths differ: {differing_paths}")


run_script(check)
