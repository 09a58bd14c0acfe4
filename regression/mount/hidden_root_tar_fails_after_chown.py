"""The host's root cannot extract an archive on a mount with --idmap that cannot see it, if another mount changes the file's owner.

Trigger: tar is writing a file when west gives it to user 33, as `chown -R` in a starting container does. --control omits that chown.
Expected: tar succeeds and restores the archive's owner. It needs Linux 6.12.
"""

import io
import os
import subprocess
import tarfile
import time

from devcluster import DevCluster, PromiseBroken, run_script
from extra_mount import ExtraMount

FILE_SIZE, ARCHIVE_OWNER = 100_000, 44


def build_archive() -> bytes:
    buffer, member = io.BytesIO(), tarfile.TarInfo("file")
    member.size, member.uid, member.gid = FILE_SIZE, ARCHIVE_OWNER, ARCHIVE_OWNER
    with tarfile.open(fileobj=buffer, mode="w") as archive:
        archive.addfile(member, io.BytesIO(bytes(FILE_SIZE)))
    return buffer.getvalue()


def check(is_control: bool) -> None:
    with DevCluster("--shards", "4") as cluster:
        mount, archive = ExtraMount(cluster, is_hidden=True), build_archive()
        mount.arguments.append("--idmap")
        with mount:
            process = subprocess.Popen(["tar", "-xf", "-", "-C", mount.path], stdin=subprocess.PIPE, stderr=subprocess.PIPE, bufsize=0)
            process.stdin.write(archive[: FILE_SIZE // 2])
            while not (cluster.west / "file").exists():
                time.sleep(0.1)
            if not is_control:
                os.chown(cluster.west / "file", 33, 33)
            _, errors = process.communicate(archive[FILE_SIZE // 2 :], timeout=60)
            owner = (cluster.west / "file").stat().st_uid
    if process.returncode != 0 or owner != ARCHIVE_OWNER:
        raise PromiseBroken(f"status 0 and owner {ARCHIVE_OWNER}", f"status {process.returncode}, owner {owner}: {errors!r}")


run_script(check)
