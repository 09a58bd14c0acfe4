"""`kivo extract` into a prepared, empty directory drops its owner, its mode and its set-group-ID bit.

Trigger: the destination is an empty directory of www-data with mode 2750, and the archive has no entry for its root.
Expected: as with GNU tar or unzip, the directory keeps these, and passes on its group. The control uses a destination with default attributes.
"""

import os
import zipfile
from pathlib import Path

from devcluster import DevCluster, PromiseBroken, run_script

WEB_ID = 33


def describe_tree(root: Path) -> str:
    status = root.stat()
    return f"mode {status.st_mode & 0o7777:o}, owner {status.st_uid}:{status.st_gid}, file's group {(root / 'config.php').stat().st_gid}"


def check(is_control: bool) -> None:
    with DevCluster("--shards", "2") as cluster:
        archive, reference, destination = cluster.scratch / "site.zip", cluster.scratch / "reference", cluster.east / "site"
        with zipfile.ZipFile(archive, "w") as writer:
            writer.writestr("config.php", "password")
        for directory in (reference, destination):
            directory.mkdir()
            if not is_control:
                os.chown(directory, WEB_ID, WEB_ID)
                directory.chmod(0o2750)
        cluster.run_command("unzip", "-o", archive, "-d", reference)
        result = cluster.run_kivo("extract", archive, destination, check=False)
        if result.returncode == 0 and (actual := describe_tree(cluster.west / "site")) != (expected := describe_tree(reference)):
            raise PromiseBroken(expected, f"exit status 0 and {actual}")


run_script(check)
