"""`kivo sync current/ backup` leaves a partial copy if the symbolic link `current` is switched meanwhile.

Trigger: a deployment renames a new link over `current`, as docs/guide/copying.md recommends. No directory is moved or changed.
Expected: a complete copy of the first release and exit status 0, as with 4f320e9. --control switches another link.
"""

import subprocess
import time

from devcluster import KIVO, DevCluster, PromiseBroken, run_script

DIRECTORY_COUNT = 100


def check(is_control: bool) -> None:
    with DevCluster("--shards", "4") as cluster:
        seed, backup = cluster.scratch / "release-1", cluster.scratch / "backup"
        for index in range(DIRECTORY_COUNT):
            (directory := seed.joinpath(*f"{index:02}")).mkdir(parents=True)
            (directory / "page").write_text("content")
        cluster.run_kivo("cp", "-r", seed, cluster.east)
        (cluster.east / "release-2").mkdir()
        (cluster.east / "current").symlink_to("release-1")
        (cluster.east / "next").symlink_to("release-2")
        arguments = [KIVO, "sync", "-q", "--parallelism", "1", f"{cluster.europe}/current/", backup]
        command = subprocess.Popen(arguments, stderr=subprocess.PIPE, text=True)
        while not (backup / "0").exists() and command.poll() is None:
            time.sleep(0.005)
        (cluster.east / "next").rename(cluster.east / ("other" if is_control else "current"))
        if command.poll() == 0:
            raise RuntimeError("the command ended before the rename")
        errors = command.communicate(timeout=100)[1]
        if (count := len(list(backup.rglob("page")))) != DIRECTORY_COUNT or command.returncode != 0:
            raise PromiseBroken(f"{DIRECTORY_COUNT} files and exit status 0", f"{count} and {command.returncode}: {errors[-200:]!r}")


run_script(check)
