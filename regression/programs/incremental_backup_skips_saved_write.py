"""Incremental tar backups never contain a saved write, because its commit carries the mtime and ctime of the earlier write call.

Trigger: west overwrites a file. `tar --listed-incremental` on east then reads the old content, and west closes. There is no fault.
Expected: the first archive has the new content, as on a local disk, or else the next one, which starts after the close.
Actual: neither has it, and a restore yields the old content. In the control, tar runs on the writer's mount.
"""

import os
import time

from devcluster import DevCluster, PromiseBroken, run_script

ATTEMPT_COUNT = 3


def check(is_control: bool) -> None:
    with DevCluster("--shards", "4") as cluster:
        backup_mount = cluster.west if is_control else cluster.east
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
