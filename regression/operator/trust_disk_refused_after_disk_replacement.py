"""Trigger: the disk of west-node-0 is replaced, and the volume becomes healthy. Later, europe is down for 6 s, west is lost, and east restarts.
Expected (runbook, "A node waits for another to confirm its disk"): `kivo node trust-disk east-node-0` resumes service, because east and europe have current disks.
Actual: it is refused with "would be left with 1 of the 2 voters", so the volume stays down while west is lost.
The control replaces no disk. With --restart, all nodes are restarted cleanly between the replacement and the failures.
"""

import sys
import time

from devcluster import DevCluster, PromiseBroken, run_script

CONTENT = "saved before the failures\n"


def check(is_control: bool) -> None:
    with DevCluster("--shards", "4") as cluster:
        time.sleep(3)
        if not is_control:
            for action in ("wipe", "start"):
                cluster.inject_fault(action, "west-node-0")
        cluster.run_kivo("status", "--wait-healthy", "60s")
        if "--restart" in sys.argv:
            for action in ("stop", "start"):
                cluster.inject_fault(action, "all")
            cluster.run_kivo("status", "--wait-healthy", "60s")
        (cluster.east / "file").write_text(CONTENT)
        time.sleep(10)

        cluster.inject_fault("kill", "europe")
        time.sleep(6)
        for action, region in (("kill", "west"), ("kill", "east"), ("start", "east"), ("start", "europe")):
            cluster.inject_fault(action, region)
        time.sleep(5)
        if "waiting for west-node-0" not in cluster.run_kivo("status").stdout:
            raise RuntimeError("east-node-0 does not wait for west-node-0")
        deadline = time.monotonic() + 20
        while (result := cluster.run_kivo("node", "trust-disk", "east-node-0", check=False)).returncode:
            if time.monotonic() > deadline:
                raise PromiseBroken("service on two copies after trust-disk", result.stderr.strip())
            time.sleep(2)
        deadline = time.monotonic() + 40
        while cluster.run_command("timeout", "15", "cat", cluster.europe / "file", check=False).stdout != CONTENT:
            if time.monotonic() > deadline:
                raise PromiseBroken("service on two copies after trust-disk", "no service for 40 s")
            time.sleep(1)


run_script(check)
