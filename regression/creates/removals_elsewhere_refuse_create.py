"""Trigger: europe is cut off for up to 7 s while it saves a new file, so its session lives. Meanwhile east removes 80,000 files from
other directories of the shard, which exceeds the limit of tombstones. No other mount uses the new name or its directory.
Expected: the save succeeds after the heal, and east reads it. Only a removal in its own directory may refuse a create.
The control removes 8,000 files. A busy host removes too few in that time, so TestOnlyARemovalInItsDirectoryRefusesAnAcceptedCreate has the same case.
"""

import time

from devcluster import KIVO, DevCluster, PromiseBroken, run_script
from lost_uploads import FIRST_PART, TriggerMissed, open_during_partition, prepare_directory, repeat_missed_trigger, require_tree, start_first_write
from polling import poll_until

TREE_COUNT, FILES_PER_TREE, CONTROL_FILES_PER_TREE = 16, 5_000, 500
# The region's lease has expired after 3.2 s, and its sessions last at least 8 s.
REMOVAL_START, MAX_PARTITION_DURATION = 3.0, 7.0


def check(is_control: bool) -> None:
    with DevCluster("--shards", "1", "--rtt", "east-west=2ms,east-europe=10ms,west-europe=10ms") as cluster:
        for index in range(TREE_COUNT):
            cluster.run_kivo("populate", "--region", "east", "--files", str(CONTROL_FILES_PER_TREE if is_control else FILES_PER_TREE), f"/cache{index}")
        prepare_directory(cluster.europe / "uploads")
        (descriptor,) = open_during_partition(cluster, [cluster.europe / "uploads/upload"], is_control=False)
        write = start_first_write(descriptor)
        time.sleep(REMOVAL_START)
        command = [KIVO, "rm", "-r", "--config", cluster.directory / "clients/east/client.yaml"]
        # A child of this process would close its copy of the descriptor, and so wait for the save.
        script = " ".join(f'"$@" kivo:/cache{index} >/dev/null 2>&1 &' for index in range(TREE_COUNT))
        cluster.run_command("sh", "-c", f"({script} wait; touch {cluster.scratch}/removed) >/dev/null 2>&1 &", "sh", *command)
        is_removed = poll_until((cluster.scratch / "removed").exists, timeout=MAX_PARTITION_DURATION - REMOVAL_START)
        cluster.inject_fault("heal", "all")
        print(f"the removals have {'' if is_removed else 'not '}finished during the partition")
        is_written = write.result(60)
        poll_until((cluster.scratch / "removed").exists, timeout=60)
        if "session" in (log := (cluster.directory / "logs/europe-0.log").read_text()):
            raise TriggerMissed(f"the partition has ended europe's session: {log[-500:]}")
        if not is_written:
            raise PromiseBroken("a successful write", "an error")
        require_tree({"upload": FIRST_PART}, cluster.east / "uploads")


run_script(repeat_missed_trigger(check))
