"""A handled signal ends the stat of a caller that /proc hides, once it has waited 35 s.

Trigger: the daemon has its own PID namespace, some shards have no quorum for 45 s, and processes that wait in stat handle SIGALRM.
Expected: every stat succeeds afterwards. Actual: EINTR, because the daemon cannot tell the signal from SIGKILL.
--control runs the daemon in the callers' namespace.
"""

import json
import subprocess
import sys
import time

from devcluster import DevCluster, PromiseBroken, run_script
from extra_mount import ExtraMount

CALLER_SOURCE = "import os, signal, sys; signal.signal(signal.SIGALRM, lambda *_: None); signal.alarm(1); os.stat(sys.argv[1])"


def check(is_control: bool) -> None:
    with DevCluster("--shards", "4", "--nodes-per-region", "2") as cluster, ExtraMount(cluster, is_hidden=not is_control) as mount:
        names = [f"{index}/file" for index in range(8)]
        for name in names:
            (cluster.west / name).parent.mkdir()
            (cluster.west / name).touch()
        targets = [
            node["name"] for node in json.loads(cluster.run_kivo("status", "--json").stdout)["nodes"]
            if node["region"] != "europe"
            and not {"control_applied_index", "shard_0_applied_index"} & node["sections"]["raft"]["values"].keys()
        ]
        for target in targets:
            cluster.inject_fault("kill", target)
        callers = [subprocess.Popen([sys.executable, "-c", CALLER_SOURCE, mount.path / name], stderr=subprocess.PIPE, text=True) for name in names]
        time.sleep(45)
        for target in targets:
            cluster.inject_fault("start", target)
        if errors := [line for caller in callers for line in caller.communicate(timeout=60)[1].splitlines()[-1:]]:
            raise PromiseBroken("every stat to succeed", errors[0])


run_script(check)
