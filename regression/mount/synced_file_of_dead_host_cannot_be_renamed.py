"""A file whose writes were all synced can never be renamed or linked again after its writer's host has died.

Trigger: a program on europe writes a file without O_APPEND and calls fsync. Europe's mount is cut off for good. East
takes over: it opens the file, writes, syncs and closes. It then renames the file to an absent name.
Expected: success, as on 4f320e9, because no write was lost. Actual: EIO. --control closes the file before the partition.
"""

import os
import time

from devcluster import DevCluster, PromiseBroken, run_script


def check(is_control: bool) -> None:
    with DevCluster("--shards", "4") as cluster:
        descriptor = os.open(cluster.europe / "database", os.O_WRONLY | os.O_CREAT, 0o644)
        os.write(descriptor, b"first\n")
        os.fsync(descriptor)
        if is_control:
            os.close(descriptor)
        cluster.inject_fault("partition", "europe-0")
        time.sleep(15)
        descriptor = os.open(cluster.east / "database", os.O_RDWR)
        assert os.read(descriptor, 100) == b"first\n"
        os.write(descriptor, b"second\n")
        os.fsync(descriptor)
        os.close(descriptor)
        commands = [cluster.run_command(program, cluster.east / "database", cluster.east / program, check=False) for program in ("ln", "mv")]
        if errors := [f"{command.args[0]}:{command.stderr.split(':')[-1].rstrip()}" for command in commands if command.returncode]:
            raise PromiseBroken("ln and mv to succeed", str(errors))


run_script(check)
