"""Trigger: `kivo node drain east-node-0`, which leaves the node running, and then saves until east-node-1 is full.
Expected: statfs reports no free space, and each write to the full volume returns ENOSPC itself, so no accepted write is lost.
Actual: the free space of the drained node counts, although it has no placement group. statfs reports it, and mounts keep
buffering: every write succeeds, and a shell redirection exits with 0 and leaves an empty file.
The control removes the node instead.
"""

import errno
import itertools
import os
import time
from pathlib import Path

from devcluster import DevCluster, PromiseBroken, run_script

SAVE_COUNT = 3
# Longer than the 10 s for which a client's view of the free space may be outdated.
VIEW_REFRESH_SECONDS = 12


def fill_volume(directory: Path) -> None:
    for index in itertools.count():
        try:
            (directory / f"filler-{index}").write_bytes(os.urandom(1 << 20))
        except OSError as error:
            if error.errno != errno.ENOSPC:
                raise
            return


def check(is_control: bool) -> None:
    with DevCluster("--shards", "4", "--nodes-per-region", "2", "--capacity", "64MiB", "--mounts-per-region", "2") as cluster:
        cluster.run_kivo("node", "remove" if is_control else "drain", "east-node-0")
        fill_volume(cluster.east)
        time.sleep(VIEW_REFRESH_SECONDS)
        usage = os.statvfs(cluster.west)
        free_mebibytes = usage.f_bavail * usage.f_frsize >> 20
        lost_count = 0
        for region in ("east", "west", "europe"):
            path = cluster.get_mount(f"{region}-1") / f"upload-{region}"
            save = cluster.run_command("bash", "-c", 'printf "%2000000s" x > "$0"', path, check=False)
            size = path.stat().st_size if path.exists() else 0
            print(f"{region}: exit status {save.returncode}, {size} of 2000000 bytes, {save.stderr.strip()[-40:]!r}")
            lost_count += save.returncode == 0 and size != 2_000_000
        if lost_count or free_mebibytes > 4:
            raise PromiseBroken(
                "no free space in statfs, and ENOSPC from write",
                f"{free_mebibytes} MiB free, and {lost_count} of {SAVE_COUNT} redirections that lost data with exit status 0",
            )


run_script(check)
