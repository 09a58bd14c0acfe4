"""After a deployment by directory swap on another mount, getcwd returns the path of another directory, and then fails.

Trigger: a process on west works in site/current. East renames that to site/previous, and site/next to site/current. No fault.
Expected: 5 s later getcwd returns site/previous, as it does in the control, which renames on west. No parent changes.
Before the fix: it returned site/current, which is the new release; after any process had looked that name up, it failed with ENOENT.
"""

import os
import time
from pathlib import Path

from devcluster import DevCluster, PromiseBroken, run_script


def get_working_directory_name() -> str:
    try:
        return Path.cwd().name
    except FileNotFoundError:
        return "ENOENT"


def check(is_control: bool) -> None:
    with DevCluster("--shards", "4") as cluster:
        for name in ("current", "next"):
            (cluster.east / "site" / name).mkdir(parents=True)
        os.chdir(cluster.west / "site/current")
        try:
            time.sleep(3)
            site = (cluster.west if is_control else cluster.east) / "site"
            os.rename(site / "current", site / "previous")
            os.rename(site / "next", site / "current")
            time.sleep(5)
            names = [get_working_directory_name()]
            os.stat(cluster.west / "site/current")
            names.append(get_working_directory_name())
        finally:
            os.chdir("/")
        if names != ["previous", "previous"]:
            raise PromiseBroken("getcwd to end in previous before and after a stat of site/current", " and then ".join(names))


run_script(check)
