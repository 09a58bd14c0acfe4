"""Trigger: east moves site/current, still open on west, to archive/old and creates a new site/current. West mounts a tmpfs in the new one, and then stats archive/old.
Expected: the nested mount and a working directory in the new site/current stay, since no name on their path has changed.
Actual: the stat detaches the tmpfs with its files and getcwd fails, because the daemon evicts the old name whatever it now holds.
With --control west does not stat archive/old.
"""

import os
import time

from devcluster import DevCluster, PromiseBroken, run_script


def check(is_control: bool) -> None:
    with DevCluster("--shards", "4") as cluster:
        (cluster.east / "site" / "current").mkdir(parents=True)
        (cluster.east / "archive").mkdir()
        (cluster.east / "site" / "current" / "page").write_text("page")
        with open(cluster.west / "site" / "current" / "page"):
            os.rename(cluster.east / "site" / "current", cluster.east / "archive" / "old")
            (cluster.east / "site" / "current" / "cache").mkdir(parents=True)
            time.sleep(4)
            mount_point = cluster.west / "site" / "current" / "cache"
            cluster.run_command("mount", "-t", "tmpfs", "-o", "size=1m", "cache", mount_point)
            violations = []
            try:
                (mount_point / "entry").write_text("entry")
                os.chdir(mount_point.parent)
                if not is_control:
                    (cluster.west / "archive" / "old").stat()
                time.sleep(1)
                try:
                    os.getcwd()
                except FileNotFoundError:
                    violations.append("getcwd fails with ENOENT")
                if not (mount_point / "entry").exists():
                    violations.append("the tmpfs is detached")
            finally:
                os.chdir("/")
                cluster.run_command("umount", mount_point, check=False)
        if violations:
            raise PromiseBroken("no effect on the new site/current", "; ".join(violations))


run_script(check)
