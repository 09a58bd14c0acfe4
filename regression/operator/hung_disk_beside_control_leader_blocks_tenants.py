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
import threading
import time
from pathlib import Path

from devcluster import KIVO, DevCluster, PromiseBroken, run_script
from hung_disks import find_control_leader, freeze_disk, get_neighbour, move_to_loop_device, wait_for_control_leader

FAILOVER_DURATION = 15
TENANT_COUNT, FILE_SIZE_MIB = 8, 20
SAVE_TIMEOUT = 45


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
        leader = wait_for_control_leader(cluster)
        node = get_neighbour(leader)
        move_to_loop_device(cluster, node, cleanup)
        cleanup.callback(cluster.inject_fault, "kill", "all")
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
            freeze_disk(cluster, node, cleanup)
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
            cluster.run_command("fsfreeze", "--unfreeze", cluster.directory / f"nodes/{node}/data", check=False)
            for writer in writers:
                writer.join(10)
            print(f"after the disk's return: {outcomes}")
            raise PromiseBroken(f"{TENANT_COUNT} saves within {SAVE_TIMEOUT} s", str(failures))


run_script(check)
