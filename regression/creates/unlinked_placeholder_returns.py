"""Trigger: europe loses the create of site/a/part1, and east removes the empty directory. Europe unlinks the placeholder, and its daemon dies at once.
Expected: the removal is durable (promise 6), so europe can make the directories again and save the file. The control has no partition.
"""

import os
import signal
import time

from devcluster import DevCluster, PromiseBroken, run_script
from lost_uploads import lose_create, prepare_directory
from polling import wait_until


def check(is_control):
    with DevCluster("--shards", "4") as cluster:
        site = cluster.europe / "directory/site"
        prepare_directory(site / "a")
        with lose_create(cluster, site / "a/part1", is_control):
            cluster.run_command("rm", "-r", cluster.east / "directory/site/a")
        # The mark of the loss settles meanwhile.
        time.sleep(2)
        daemon_pid = cluster.get_daemon_pid("europe-0")
        for name in os.listdir(site):
            os.unlink(site / name)
        os.kill(daemon_pid, signal.SIGKILL)
        wait_until(lambda: cluster.run_command("mktemp", "-p", cluster.europe, check=False).returncode == 0, "the next daemon serves")
        result = cluster.run_command("sh", "-c", f"mkdir -p {site}/a && echo whole > {site}/a/part1", check=False)
        if result.returncode != 0:
            raise PromiseBroken("a successful retry", f"{result.stderr!r}, and the listing {os.listdir(site)}")


run_script(check)
