"""Root of a user namespace loses the set-group-ID bit of a file that its group cannot execute.

Trigger: it writes, truncates or calls chown on such a file, whose owner and group its namespace maps. It is not in that group.
Expected: the modes of a local disk, where its CAP_FSETID keeps the bit unless the owner is unmapped. With --control it is in the group.
"""

import os
import subprocess
import sys
from pathlib import Path

from devcluster import DevCluster, PromiseBroken, run_script

MAPPED_ID, UNMAPPED_ID = 50, 5000
CALLER_SOURCE = """
import ctypes, os, sys
CLONE_NEWUSER = 0x10000000
assert ctypes.CDLL(None).unshare(CLONE_NEWUSER) == 0
print(flush=True)
sys.stdin.read()
os.chdir(sys.argv[1])
for suffix in ("mapped", "unmapped"):
    with open(f"write-{suffix}", "a") as file:
        file.write("content")
    os.truncate(f"truncate-{suffix}", 1)
os.chown("chown-mapped", 1, -1)
os.chown("empty-chown-mapped", -1, -1)
"""


def change_files(directory: Path, group: int) -> None:
    directory.mkdir()
    for call in ("write", "truncate", "chown", "empty-chown"):
        for suffix, owner in (("mapped", MAPPED_ID), ("unmapped", UNMAPPED_ID)):
            (path := directory / f"{call}-{suffix}").touch()
            os.chown(path, owner, group)
            path.chmod(0o6666)
    caller = subprocess.Popen([sys.executable, "-c", CALLER_SOURCE, directory], stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    assert caller.stdout and caller.stdout.readline()
    for name in ("uid_map", "gid_map"):
        Path(f"/proc/{caller.pid}/{name}").write_text("0 0 1000")
    caller.communicate(timeout=120)
    assert caller.returncode == 0


def read_modes(directory: Path) -> dict[str, str]:
    return {path.name: f"{path.stat().st_mode & 0o7777:o}" for path in sorted(directory.iterdir())}


def check(is_control: bool) -> None:
    with DevCluster("--shards", "4") as cluster:
        for parent in (cluster.scratch, cluster.east):
            change_files(parent / "files", 0 if is_control else MAPPED_ID)
        expected, actual = read_modes(cluster.scratch / "files"), read_modes(cluster.west / "files")
        if actual != expected:
            raise PromiseBroken(str(expected), str(actual))


run_script(check)
