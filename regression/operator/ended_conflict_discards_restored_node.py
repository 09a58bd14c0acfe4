"""Trigger: europe-node-0 keeps its disk while all other nodes start on old copies of theirs, and at first reaches only west-node-0.
That node is cut off while europe-node-0 is wiped. west-node-0 then reaches the others before it reaches europe-node-0.
Expected: the rolled-back nodes keep their replicas, and the file in the copies is readable. The control rolls europe-node-0 back too.
"""

import time

from devcluster import DevCluster, run_script
from disk_rollback import SavedFiles, accept_rollback, check_replicas_kept, copy_disks

MISSED_NODE, VICTIM = "europe-node-0", "west-node-0"
OTHER_NODES = ("east-node-0", "east-node-1", "west-node-1", "europe-node-1")


def check(is_control: bool) -> None:
    with DevCluster("--shards", "4", "--nodes-per-region", "2", "--mounts-per-region", "0") as cluster:

        def inject_faults(action: str, *names: str) -> None:
            for name in names:
                cluster.inject_fault(action, name)

        files = SavedFiles(cluster)
        files.save_file("before-copies")
        copy_disks(cluster)
        time.sleep(2)
        cluster.inject_fault("kill", "all")
        inject_faults("restore", VICTIM, *OTHER_NODES, *([MISSED_NODE] if is_control else []))
        inject_faults("start", VICTIM, *OTHER_NODES)
        time.sleep(5)
        inject_faults("partition", *OTHER_NODES)
        inject_faults("start", MISSED_NODE)
        time.sleep(3)
        inject_faults("partition", VICTIM)
        time.sleep(2)
        if not is_control:
            inject_faults("wipe", MISSED_NODE)
            inject_faults("start", MISSED_NODE)
        inject_faults("heal", *OTHER_NODES)
        time.sleep(7)
        inject_faults("pause", MISSED_NODE)
        inject_faults("heal", VICTIM)
        time.sleep(6)
        inject_faults("resume", MISSED_NODE)
        accept_rollback(cluster, (VICTIM, MISSED_NODE, *OTHER_NODES))
        check_replicas_kept(cluster, (VICTIM, *OTHER_NODES))
        files.check_contents()


run_script(check)
