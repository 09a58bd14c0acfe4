"""Root of a user namespace takes a file or directory that now belongs to the real root, if the daemon cannot see the caller.

Trigger: a container (IDs 100000 to 165535) has files of its users 0 and 33 open for writing, and a directory open. Another mount gives them
to 0:0, which the container does not map, with mode 0700. 5 s later the container calls fchown(descriptor, 1, 0); no fault.
Expected: EPERM, as on Linux. Actual: they belong to 100001, so the container can read and change them.
--control uses a mount that sees the caller. With --host-root the container has the IDs 0 to 65535, and the new owner is 70000.
"""

import ctypes
import os
import sys
import time
from pathlib import Path

from devcluster import DevCluster, PromiseBroken, run_script
from extra_mount import ExtraMount

BASE_ID, UNMAPPED_ID = (0, 70000) if "--host-root" in sys.argv else (100000, 0)
CLONE_NEWUSER = 0x10000000
NAMES = ["file", "directory", "user_file"]


def run_container(root: Path, input_descriptor: int, output_descriptor: int) -> None:
    def wait_for_parent() -> None:
        os.write(output_descriptor, b".")
        os.read(input_descriptor, 1)

    assert ctypes.CDLL(None).unshare(CLONE_NEWUSER) == 0
    wait_for_parent()
    os.setgroups([])
    os.setgid(0)
    os.setuid(0)
    descriptors = [os.open(root / "file", os.O_WRONLY), os.open(root / "directory", os.O_RDONLY), os.open(root / "user_file", os.O_WRONLY)]
    wait_for_parent()
    for name, descriptor in zip(NAMES, descriptors):
        try:
            os.fchown(descriptor, 1, 0)
            print(name, "fchown succeeded", flush=True)
        except OSError as error:
            print(name, error, flush=True)


def check(is_control: bool) -> None:
    with DevCluster("--shards", "4") as cluster, ExtraMount(cluster, is_hidden=not is_control) as mount:
        (cluster.west / "file").touch()
        (cluster.west / "directory").mkdir()
        (cluster.west / "user_file").touch()
        for name in NAMES:
            os.chown(cluster.west / name, BASE_ID + 33 if name == "user_file" else BASE_ID, BASE_ID)
        (child_input, parent_output), (parent_input, child_output) = os.pipe(), os.pipe()
        if (pid := os.fork()) == 0:
            try:
                run_container(mount.path, child_input, child_output)
                os._exit(0)
            finally:
                os._exit(2)
        os.close(child_output)
        assert os.read(parent_input, 1)
        for map_name in ("uid_map", "gid_map"):
            Path(f"/proc/{pid}/{map_name}").write_text(f"0 {BASE_ID} 65536")
        os.write(parent_output, b".")
        assert os.read(parent_input, 1)
        for name in NAMES:
            os.chown(cluster.west / name, UNMAPPED_ID, UNMAPPED_ID)
            os.chmod(cluster.west / name, 0o700)
        time.sleep(5)
        os.write(parent_output, b".")
        assert os.waitpid(pid, 0)[1] == 0
        owners = {name: (cluster.europe / name).stat().st_uid for name in NAMES}
        if set(owners.values()) != {UNMAPPED_ID}:
            raise PromiseBroken(f"EPERM and owner {UNMAPPED_ID}", f"owners {owners}")


run_script(check)
