"""stat of an existing directory fails with ESTALE after another mount has moved it into a replacement of its parent.

Trigger: west has app/uploads open. East runs `mv app app.old; mkdir app; mv app.old/uploads app/uploads`. After that has returned,
west calls stat on app/uploads, while two other threads on west rename unrelated files between directories.
Expected: every stat succeeds. --control names the moved directory app/media, so that its old and new paths differ.
--hidden replaces west by a mount that sees no caller.
"""

import collections
import contextlib
import errno
import os
import random
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from devcluster import DevCluster, PromiseBroken, run_script
from extra_mount import ExtraMount


def rename_files(root: Path, index: int, deadline: float) -> None:
    paths = [root / f"{side}{index}" / "file" for side in ("left", "right")]
    for path in paths:
        path.parent.mkdir()
    paths[0].touch()
    while time.monotonic() < deadline:
        os.rename(*paths)
        paths.reverse()
        time.sleep(random.random() / 5)


def replace_parents(remote: Path, local: Path, new_name: str, deadline: float) -> list[str]:
    results: list[str] = []
    while time.monotonic() < deadline:
        parent = f"app{len(results)}"
        (remote / parent / "uploads").mkdir(parents=True)
        descriptor = os.open(local / parent / "uploads", os.O_RDONLY)
        os.rename(remote / parent, remote / f"{parent}.old")
        (remote / parent).mkdir()
        os.rename(remote / f"{parent}.old/uploads", remote / parent / new_name)
        try:
            os.stat(local / parent / new_name)
            results.append("success")
        except OSError as error:
            results.append(errno.errorcode[error.errno])
        os.close(descriptor)
    return results


def check(is_control: bool) -> None:
    with DevCluster("--shards", "4") as cluster, contextlib.ExitStack() as cleanup, ThreadPoolExecutor(20) as pool:
        root = cleanup.enter_context(ExtraMount(cluster, is_hidden=True)).path if "--hidden" in sys.argv else cluster.west
        deadline, new_name = time.monotonic() + 30, "media" if is_control else "uploads"
        renamers = [pool.submit(rename_files, root, index, deadline) for index in range(2)]
        movers = [pool.submit(replace_parents, cluster.east / f"site{index}", root / f"site{index}", new_name, deadline) for index in range(12)]
        results = collections.Counter(result for mover in movers for result in mover.result())
        for renamer in renamers:
            renamer.result()
    print(dict(results))
    if set(results) != {"success"}:
        raise PromiseBroken("every stat to succeed", str(dict(results)))


run_script(check)
