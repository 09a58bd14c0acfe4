"""After a daemon restart, a failed exclusive create detaches the mount on that name, if /proc hides the caller.

Trigger: a file is bind-mounted on a hard-linked file, and the daemon, which runs in its own PID namespace, is killed.
A process then opens the name with O_CREAT | O_EXCL, and gets EEXIST. Expected: the nested mount stays. Actual: it was
detached, and the name showed the file below it. --control does not kill the daemon. --directory uses a directory and mkdir,
and --one-name a file without a second link. --many-links looks up 20 links. With --removed-link the daemon lives, and another
mount removes the second link after its lookup. With --moved, another mount has moved the directory from another parent.
With --at-once, the create follows the restart without a pause.
"""

import contextlib
import os
import signal
import sys
import time
from pathlib import Path

from devcluster import DevCluster, PromiseBroken, run_script
from extra_mount import ExtraMount
from polling import wait_until

USES_DIRECTORY = "--directory" in sys.argv or "--moved" in sys.argv
# Twice the time for which docs/known-issues.md allows the detachment.
EXPIRY_DELAY = 6


def is_served(mount: Path) -> bool:
    with contextlib.suppress(OSError):
        return bool(os.statvfs(mount))
    return False


def check(is_control: bool) -> None:
    with DevCluster("--shards", "4") as cluster, ExtraMount(cluster, is_hidden=True) as hidden_mount:
        mount = hidden_mount.path
        source, target = cluster.scratch / "settings", mount / "settings"
        for path, content in ((source, b"mounted"), (target, b"covered")):
            if USES_DIRECTORY:
                path.mkdir()
            (path / "file" if USES_DIRECTORY else path).write_bytes(content)
        link_count = 0 if USES_DIRECTORY or "--one-name" in sys.argv else 20 if "--many-links" in sys.argv else 1
        links = [mount / f"settings.{index}" for index in range(link_count)]
        for link in links:
            os.link(target, link)
        if "--moved" in sys.argv:
            (cluster.west / "parent").mkdir()
            (cluster.west / "settings").rename(cluster.west / "parent" / "settings")
            target = mount / "parent" / "settings"
        cluster.run_command("mount", "--bind", source, target)
        if "--removed-link" in sys.argv:
            links[0].chmod(0o600)
            time.sleep(2)
        for link in links:
            link.stat()
        time.sleep(1)
        if not is_control and "--removed-link" in sys.argv:
            (cluster.west / links[0].name).unlink()
        elif not is_control:
            signal.pidfd_send_signal(hidden_mount.daemon_pidfd, signal.SIGKILL)
        wait_until(lambda: is_served(mount), "the next daemon answers")
        if "--at-once" not in sys.argv:
            time.sleep(EXPIRY_DELAY)
        with contextlib.suppress(FileExistsError):
            if USES_DIRECTORY:
                target.mkdir()
            else:
                os.close(os.open(target, os.O_WRONLY | os.O_CREAT | os.O_EXCL))
        if (content := (target / "file" if USES_DIRECTORY else target).read_bytes()) != b"mounted":
            raise PromiseBroken("the content of the nested mount", repr(content))


run_script(check)
