"""Root gets EPERM from `chown -R` if the daemon cannot see it and another mount runs the same command.

Trigger: two containers start at once, and each runs `chown -R 33:33` on a tree that root owns.
Expected: both succeed, as root may change any file. Actual: the shard checks user 0 as the former owner.
--control uses a mount that sees the caller. With --chmod the hidden root runs `chmod -R g+w` instead.
"""

import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from devcluster import DevCluster, PromiseBroken, run_script
from extra_mount import ExtraMount


def check(is_control: bool) -> None:
    with DevCluster("--shards", "4") as cluster, ExtraMount(cluster, is_hidden=True) as mount, ThreadPoolExecutor() as executor:
        (cluster.east / "site").mkdir()
        for index in range(30):
            (cluster.east / "site" / str(index)).write_text("page")

        def change_owner(root: Path) -> list[str]:
            command = ["chmod", "-R", "g+w"] if "--chmod" in sys.argv and root != cluster.east else ["chown", "-R", "33:33"]
            return subprocess.run([*command, root / "site"], capture_output=True, text=True).stderr.splitlines()

        errors = []
        for _ in range(4):
            cluster.run_command("chown", "-R", "0:0", cluster.east / "site")
            errors += sum(executor.map(change_owner, [cluster.east, cluster.west if is_control else mount.path]), [])
        if errors:
            raise PromiseBroken("no error for root", f"{len(errors)} errors, such as {errors[0]}")


run_script(check)
