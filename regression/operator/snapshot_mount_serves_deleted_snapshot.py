"""Trigger: a job reads snapshot `export` through `kivo mount --snapshots`, saves a file, deletes the snapshot, and creates one with the same name.
Promise: a snapshot holds every save that was acknowledged before the command, and the name of a deleted one is free at once.
Expected: a read of export/file that starts after `kivo snapshot create export` has returned has the last save.
The two commands must take under 1 s, as they do at the default round trips on an idle host. With --control each snapshot has a new name.
"""

import os

from devcluster import DevCluster, PromiseBroken, run_script

ROUND_COUNT = 8


def check(is_control: bool) -> None:
    with DevCluster("--shards", "4", "--rtt", "east-west=5ms,east-europe=10ms,west-europe=12ms") as cluster:
        mount_point = cluster.scratch / "snapshots"
        mount_point.mkdir()
        name, stale_reads = "export", []
        (cluster.east / "file").write_text("version 0")
        cluster.run_kivo("snapshot", "create", name)
        cluster.run_kivo("mount", "--snapshots", "--detach", "--region", "east", mount_point)
        try:
            for round_number in range(1, ROUND_COUNT + 1):
                expected = f"version {round_number}"
                (cluster.east / "file").write_text(expected)
                os.listdir(mount_point)
                cluster.run_kivo("snapshot", "delete", name)
                name = f"export-{round_number}" if is_control else name
                cluster.run_kivo("snapshot", "create", name)
                try:
                    actual = (mount_point / name / "file").read_text()
                except OSError as error:
                    actual = error.strerror
                if actual != expected:
                    stale_reads.append((expected, actual))
        finally:
            cluster.run_command("umount", "-l", mount_point, check=False)
        if stale_reads:
            expected, actual = stale_reads[0]
            raise PromiseBroken(f"{expected!r} in the new snapshot", f"{actual!r}; {len(stale_reads)} of {ROUND_COUNT} reads were stale")


run_script(check)
