"""Trigger: after a power loss, the nodes of west and europe start before their file systems are mounted, so their data directories
are empty. The operator stops them, mounts the untouched disks, and starts them again.
Expected: service resumes, since all three disks are intact and nothing was committed meanwhile (runbook, "No quorum").
Actual: both nodes take their disks for old copies and discard every replica. No shard ever has a quorum again.
The control leaves out the start on empty directories. With --one-region-lost, only west starts empty, and europe never returns.
"""

import json
import shutil
import sys
import time

from devcluster import DevCluster, PromiseBroken, run_script
from polling import poll_until

CONTENT = "saved data"
RECOVERY_TIMEOUT = 45


def wait_for_content(cluster: DevCluster) -> bool:
    def has_content() -> bool:
        return cluster.run_command("cat", cluster.east / "file", check=False, timeout=15).stdout == CONTENT

    return poll_until(has_content, RECOVERY_TIMEOUT, interval=1)


def check(is_control: bool) -> None:
    regions = ["west"] if "--one-region-lost" in sys.argv else ["west", "europe"]
    with DevCluster("--shards", "4") as cluster:
        (cluster.east / "file").write_text(CONTENT)
        cluster.run_kivo("status", "--wait-healthy", "60s")
        cluster.inject_fault("kill", "all")
        data_directories = {region: cluster.directory / "nodes" / f"{region}-node-0" / "data" for region in regions}
        for region, data_directory in data_directories.items():
            data_directory.rename(cluster.scratch / region)

        for region in ["east"] if is_control else ["east", *regions]:
            cluster.inject_fault("start", region)
        time.sleep(8)

        for region, data_directory in data_directories.items():
            cluster.inject_fault("stop", region)
            shutil.rmtree(data_directory, ignore_errors=True)
            (cluster.scratch / region).rename(data_directory)
        for region in regions:
            cluster.inject_fault("start", region)

        if not wait_for_content(cluster):
            problems = json.loads(cluster.run_kivo("status", "--json").stdout)["problems"]
            raft_problems = [problem for problem in problems if any(word in problem for word in ("leader", "snapshot", "waiting"))]
            raise PromiseBroken(f"{CONTENT!r} from intact disks", f"{raft_problems} after {RECOVERY_TIMEOUT} s")


run_script(check)
