"""tar on another mount fails with "file changed as we read it", although every change returned before it started.

Trigger: east runs `chmod -R u+r` on a tree that has those modes. West then archives it into a slow pipe. There is no fault.
Expected: tar exits with 0, as in the control, whose chmod changes the modes.
Actual: it exits with 1, because the ctime of a chmod that changes nothing else is committed a second after the call.
"""

import time

from devcluster import DevCluster, PromiseBroken, run_script

ARCHIVE_COMMAND = 'tar --create -C "$0" site | (sleep 2; cat >/dev/null)'


def check(is_control: bool) -> None:
    with DevCluster("--shards", "4") as cluster:
        (cluster.east / "site").mkdir(0o755)
        (cluster.east / "site/video").write_bytes(b"x" * 3_000_000)
        time.sleep(3)
        cluster.run_command("chmod", "-R", "o+w" if is_control else "u+r", cluster.east / "site")
        archive = cluster.run_command("bash", "-o", "pipefail", "-c", ARCHIVE_COMMAND, cluster.west, check=False)
        if archive.returncode != 0:
            raise PromiseBroken("exit status 0 from tar", f"{archive.returncode}: {archive.stderr!r}")


run_script(check)
