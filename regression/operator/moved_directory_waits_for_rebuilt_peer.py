"""Trigger: with two nodes per region, east-node-0 stops, and its data directory moves to a new disk. Meanwhile west-node-1 is wiped.
Expected: `kivo status` names west-node-1 as awaited, and after `kivo node trust-disk` the volume is healthy and has every saved file.
The control restarts east-node-0 on its original directory, and must become healthy without that command.
"""

import json
import time

from devcluster import DevCluster, PromiseBroken, run_script
from polling import poll_until

FILE_COUNT = 16


def check(is_control: bool) -> None:
    with DevCluster("--shards", "4", "--nodes-per-region", "2") as cluster:

        def list_problems(*flags: str) -> list[str]:
            return json.loads(cluster.run_kivo("status", "--json", *flags, check=False).stdout)["problems"]

        expected = {f"directory-{index}/file": bytes([index]) * 100_000 for index in range(FILE_COUNT)}
        for name, content in expected.items():
            (cluster.east / name).parent.mkdir()
            (cluster.east / name).write_bytes(content)
        cluster.run_kivo("status", "--wait-healthy", "60s")
        time.sleep(5)  # The nodes record their contacts.
        cluster.inject_fault("stop", "east-node-0")
        if not is_control:
            data, old_disk = cluster.directory / "nodes/east-node-0/data", cluster.scratch / "old-disk"
            data.rename(old_disk)
            cluster.run_command("cp", "-a", old_disk, data)
        cluster.inject_fault("wipe", "west-node-1")
        cluster.inject_fault("start", "west-node-1")
        time.sleep(15)  # west-node-1 starts a new generation without the position of east-node-0.
        cluster.inject_fault("start", "east-node-0")
        if not is_control:
            awaited = "east-node-0: waiting for west-node-1:"
            if not poll_until(lambda: any(problem.startswith(awaited) for problem in list_problems()), 60):
                raise PromiseBroken(repr(awaited), str(list_problems()))
            cluster.run_kivo("node", "trust-disk", "east-node-0")
        if problems := list_problems("--wait-healthy", "100s"):
            raise PromiseBroken("a healthy volume", str(problems))
        for name, content in expected.items():
            if (cluster.europe / name).read_bytes() != content:
                raise PromiseBroken(f"the saved content of {name}", "other content")
        cluster.run_kivo("fsck")


run_script(check)
