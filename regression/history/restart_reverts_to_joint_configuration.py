"""Trigger: west is rebuilt from an empty disk, and the cluster is healthy for 20 s. Then europe loses its disk, and
the nodes of east and west crash and restart with their disks intact. --control omits the earlier rebuild of west.
Expected: east and west elect leaders, serve the saved file and rebuild europe.
Actual: no Raft group ever elects a leader again, although all three nodes run, so the volume is unreadable for good.
"""

import time

from devcluster import DevCluster, PromiseBroken, run_script

CONTENT = "saved\n"
HEALTHY_SECONDS = 20
RECOVERY_TIMEOUT_SECONDS = 75


def check_recovery(is_control: bool) -> None:
    with DevCluster("--shards", "4") as cluster:
        (cluster.east / "file").write_text(CONTENT)
        if not is_control:
            cluster.inject_fault("wipe", "west")
            cluster.inject_fault("start", "west")
        cluster.run_kivo("status", "--wait-healthy", "60s")
        time.sleep(HEALTHY_SECONDS)
        cluster.run_kivo("status", "--wait-healthy", "60s")

        cluster.inject_fault("wipe", "europe")
        time.sleep(5)
        (cluster.east / "second").write_text(CONTENT)
        cluster.inject_fault("kill", "all")
        cluster.inject_fault("start", "all")

        deadline = time.monotonic() + RECOVERY_TIMEOUT_SECONDS
        while time.monotonic() < deadline:
            read = cluster.run_command("cat", cluster.west / "file", check=False, timeout=20)
            if read.stdout == CONTENT:
                return
            time.sleep(1)
        status = cluster.run_kivo("status", check=False).stdout
        problems = [line.strip() for line in status.splitlines() if "no leader" in line]
        raise PromiseBroken(
            f"the saved file within {RECOVERY_TIMEOUT_SECONDS} s of the restart", f"{read.stderr.strip()!r}; {problems}"
        )


run_script(check_recovery)
