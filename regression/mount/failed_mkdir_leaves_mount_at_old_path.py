"""A mkdir of a moved directory's new path does not move its mounts, so a later lookup of the old path detaches them.

Trigger: west has a tmpfs at source/job/cache and works in source/job. East moves source/job to target/job. West calls mkdir on
target/job, which fails with EEXIST, and then tests whether source/job exists. --control calls stat instead of mkdir.
--mkdir-p runs `mkdir -p target/job/output` instead.
Expected: the tmpfs is at target/job/cache, and getcwd returns target/job.
"""

import contextlib
import os
import sys

from devcluster import DevCluster, PromiseBroken, run_script


def check(is_control: bool) -> None:
    with DevCluster("--shards", "4") as cluster, contextlib.ExitStack() as cleanup:
        source, target = cluster.west / "source/job", cluster.west / "target/job"
        (source / "cache").mkdir(parents=True)
        target.parent.mkdir()
        cluster.run_command("mount", "-t", "tmpfs", "tmpfs", source / "cache")
        cleanup.callback(cluster.run_command, "umount", target / "cache", check=False)
        (source / "cache/marker").touch()
        cleanup.enter_context(contextlib.chdir(source))
        os.rename(cluster.east / "source/job", cluster.east / "target/job")
        if "--mkdir-p" in sys.argv:
            cluster.run_command("mkdir", "-p", target / "output")
        else:
            with contextlib.suppress(FileExistsError):
                (os.stat if is_control else os.mkdir)(target)
        assert not source.exists()
        expected, actual = (str(target), ["marker"]), (os.readlink("/proc/self/cwd"), os.listdir(target / "cache"))
    if actual != expected:
        raise PromiseBroken(str(expected), str(actual))


run_script(check)
