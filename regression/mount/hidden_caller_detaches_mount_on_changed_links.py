"""A hidden caller's failed exclusive create detaches the bind mount on a file with many links.

Trigger: a file is bind-mounted on one name, and 20 other links are looked up. Another mount changes the file's mode, one link is looked up again, and
the other mount removes that link. A process then opens the mounted name with O_CREAT | O_EXCL, and gets EEXIST.
Expected: the nested mount stays. Actual: the name shows the file below it. --control uses a mount that sees the caller.
"""

import contextlib
import os
import time

from devcluster import DevCluster, PromiseBroken, run_script
from extra_mount import ExtraMount


def check(is_control: bool) -> None:
    with DevCluster("--shards", "4") as cluster, ExtraMount(cluster, is_hidden=not is_control) as mount:
        source, target = cluster.scratch / "settings", mount.path / "settings"
        source.write_bytes(b"mounted")
        (cluster.east / "settings").write_bytes(b"covered")
        link_names = [f"settings.{index}" for index in range(20)]
        for name in link_names:
            os.link(cluster.east / "settings", cluster.east / name)
        cluster.run_command("mount", "--bind", source, target)
        for name in link_names:
            (mount.path / name).stat()
        time.sleep(2)
        (cluster.east / "settings").chmod(0o600)
        (mount.path / link_names[0]).stat()
        (cluster.east / link_names[0]).unlink()
        time.sleep(2)
        with contextlib.suppress(FileExistsError):
            os.close(os.open(target, os.O_WRONLY | os.O_CREAT | os.O_EXCL))
        if (content := target.read_bytes()) != b"mounted":
            raise PromiseBroken("the content of the nested mount", repr(content))


run_script(check)
