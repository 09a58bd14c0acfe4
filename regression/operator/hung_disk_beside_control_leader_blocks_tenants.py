"""While the disk of one node in the control leader's region hangs, saves below a tenant's quota block without end.

Trigger: two nodes per region. The file system (ext4 on a loop device) of the hub's node that does not lead the control log is frozen.
15 s later, when its shards are served by the other regions, west saves 20 MiB in each of eight empty tenants with a limit of 32 MiB.
The control kills that node instead.
Promise: a failed owner's subtrees are served again within 30 s; no call waits over 30 s.
Expected: every save succeeds within 45 s.
Actual: the coordinator of quotas reads the tenants' usage from the hung replica, which answers from its last state. So it never
raises the share of that replica's shards, and the writes wait until the disk returns or the node is replaced.
"""

import contextlib
import re
import shutil
import threading
import time
from pathlib import Path

from devcluster import KIVO, DevCluster, PromiseBroken, run_script

FAILOVER_DURATION = 15
TENANT_COUNT, FILE_SIZE_MIB = 8, 20
SAVE_TIMEOUT = 45


def move_to_loop_device(cluster: DevCluster, directory: Path, cleanup: contextlib.ExitStack) -> None:
    original, image = directory.rename(directory.with_name("original")), directory.with_name("disk.img")
    directory.mkdir()
    cluster.run_command("truncate", "--size", "4G", image)
    cluster.run_command("mkfs.ext4", "-q", image)
    cluster.run_command("mount", "-o", "loop,noinit_itable", image, directory)
    cleanup.callback(cluster.run_command, "umount", "--lazy", directory)
    shutil.copytree(original, directory, dirs_exist_ok=True)


def find_control_leader(cluster: DevCluster) -> str:
    """Returns the node whose status counts the sessions."""
    rows = re.split(r"\n(?=\w+-node-\d+ )", cluster.run_kivo("status").stdout)
    return next(row.split()[0] for row in rows[1:] if re.search(r"sessions: \d+ sessions", row))


def save_file(path: Path, outcomes: dict[str, str]) -> None:
    try:
        with open(path, "wb", buffering=0) as file:
            for index in range(FILE_SIZE_MIB):
                outcomes[path.parent.name] = f"blocked after {index} MiB"
                file.write(bytes(1 << 20))
        outcomes[path.parent.name] = "saved"
    except OSError as error:
        outcomes[path.parent.name] = str(error.strerror)


def check(is_control: bool) -> None:
    with DevCluster("--nodes-per-region", "2", "--shards", "4") as cluster, contextlib.ExitStack() as cleanup:
        time.sleep(5)  # The leaderships move to the hub.
        leader = find_control_leader(cluster)
        node = f"{leader[:-1]}{1 - int(leader[-1])}"
        data_directory = cluster.directory / f"nodes/{node}/data"
        cluster.inject_fault("stop", node)
        move_to_loop_device(cluster, data_directory, cleanup)
        cluster.inject_fault("start", node)
        cleanup.callback(cluster.inject_fault, "kill", "all")
        cluster.run_kivo("status", "--wait-healthy", "60s")
        directories = [cluster.west / f"tenant-{index}" for index in range(TENANT_COUNT)]
        for directory in directories:
            directory.mkdir()
        commands = [f"{KIVO} quota set /{directory.name} --size 32MiB &" for directory in directories]
        cluster.run_command("sh", "-c", " ".join([*commands, "wait"]))
        if cluster.run_kivo("quota", "list").stdout.count("32 MiB") != TENANT_COUNT:
            raise RuntimeError("a tenant has no quota")

        if is_control:
            cluster.inject_fault("kill", node)
        else:
            cleanup.callback(cluster.run_command, "fsfreeze", "--unfreeze", data_directory, check=False)
            cluster.run_command("fsfreeze", "--freeze", data_directory)
        time.sleep(FAILOVER_DURATION)
        if find_control_leader(cluster) != leader:
            raise RuntimeError(f"{leader} no longer leads the control log")
        for directory in directories:
            (directory / "small").write_bytes(b"Every shard is served.")

        outcomes: dict[str, str] = {}
        writers = [threading.Thread(target=save_file, args=(directory / "large", outcomes), daemon=True) for directory in directories]
        deadline = time.monotonic() + SAVE_TIMEOUT
        for writer in writers:
            writer.start()
        for writer in writers:
            writer.join(max(deadline - time.monotonic(), 0))
        if failures := {name: outcome for name, outcome in outcomes.items() if outcome != "saved"}:
            cluster.run_command("fsfreeze", "--unfreeze", data_directory, check=False)
            for writer in writers:
                writer.join(10)
            print(f"after the disk's return: {outcomes}")
            raise PromiseBroken(f"{TENANT_COUNT} saves within {SAVE_TIMEOUT} s", str(failures))


run_script(check)
