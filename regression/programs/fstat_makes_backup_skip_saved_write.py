"""Incremental tar backups never contain a saved write if its writer called fstat before close.

Trigger: west overwrites a file and calls fstat. 50 ms later `tar --listed-incremental` on east reads the old content, and only then west closes.
Expected: one of the two archives has the new content. Actual: a restore yields the old content. --control leaves the fstat out.
"""

import os
import time

from devcluster import DevCluster, PromiseBroken, run_script

ATTEMPT_COUNT = 5


def check(is_control: bool) -> None:
    with DevCluster("--shards", "4") as cluster:
        backup_mount = cluster.east
        for attempt in range(ATTEMPT_COUNT):
            name = f"site-{attempt}"
            output_directory = cluster.scratch / name
            output_directory.mkdir()
            archives = [output_directory / f"level-{level}.tar" for level in range(2)]
            backup_command = ["tar", "--create", "--listed-incremental", output_directory / "snapshot", "-C", backup_mount, name, "--file"]
            (cluster.west / name).mkdir()
            (cluster.west / name / "prices").write_text("old")
            time.sleep(2)
            descriptor = os.open(cluster.west / name / "prices", os.O_WRONLY)
            os.write(descriptor, b"new")
            if not is_control:
                os.fstat(descriptor)
            time.sleep(0.05)
            first_backup = cluster.run_command(*backup_command, archives[0], check=False)
            os.close(descriptor)
            if first_backup.returncode != 0:
                continue
            time.sleep(4)
            cluster.run_command(*backup_command, archives[1])
            for archive in archives:
                cluster.run_command("tar", "--extract", "--incremental", "--file", archive, "-C", output_directory)
            restored = (output_directory / name / "prices").read_text()
            if restored != "new":
                raise PromiseBroken("'new' after a restore of both archives", f"{restored!r} in attempt {attempt}")


run_script(check)
