"""Root of a user namespace clears a set-group-ID bit after another mount has changed the file's group.

Trigger: it opens a file of its own group with mode 2666. Another mount gives it another mapped group, and it then writes.
Expected: mode 2666, as on a local disk. --control changes the group on the writer's mount.
"""

import os
import subprocess
import sys
from pathlib import Path

from devcluster import DevCluster, PromiseBroken, run_script

CALLER_SOURCE = """
import ctypes, os, sys
CLONE_NEWUSER = 0x10000000
assert ctypes.CDLL(None).unshare(CLONE_NEWUSER) == 0
print(flush=True)
input()
descriptor = os.open(sys.argv[1], os.O_WRONLY | os.O_APPEND)
print(flush=True)
input()
os.write(descriptor, b"record")
os.close(descriptor)
"""


def check(is_control: bool) -> None:
    with DevCluster("--shards", "4") as cluster:
        (path := cluster.east / "file").touch()
        os.chown(path, 50, 0)
        path.chmod(0o2666)
        caller = subprocess.Popen([sys.executable, "-c", CALLER_SOURCE, path], stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0)
        caller.stdout.readline()
        for name in ("uid_map", "gid_map"):
            Path(f"/proc/{caller.pid}/{name}").write_text("0 0 1000")
        caller.stdin.write(b"\n")
        caller.stdout.readline()
        changed_path = path if is_control else cluster.west / "file"
        os.chown(changed_path, -1, 50)
        changed_path.chmod(0o2666)
        caller.communicate(b"\n", timeout=60)
        assert caller.returncode == 0
        if (mode := path.stat().st_mode & 0o7777) != 0o2666:
            raise PromiseBroken("mode 2666", f"{mode:o}")


run_script(check)
