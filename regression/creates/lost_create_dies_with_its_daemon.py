"""Trigger: europe opens two new files just as it is cut off, and writes to each. Its daemon and its node die with those creates.
East saves a file under one of the names.
Expected: both writes fail, since their creates are not durable (promise 7). After the heal and another restart of the daemon,
all mounts read the same files within 30 s, and europe can rename east's file. The control has no fault.
"""

import time

from devcluster import DevCluster, PromiseBroken, run_script
from lost_uploads import open_during_partition, prepare_directory, repeat_missed_trigger, require_agreement, start_first_write, wait_for_session

NAMES = ("untouched", "taken")


def check(is_control: bool) -> None:
    with DevCluster("--shards", "4") as cluster:
        europe, east, west = (mount / "directory" for mount in (cluster.europe, cluster.east, cluster.west))
        prepare_directory(europe)
        writes = [start_first_write(descriptor) for descriptor in open_during_partition(cluster, (europe / name for name in NAMES), is_control)]
        if not is_control:
            # The writes reach the daemon meanwhile.
            time.sleep(0.5)
            cluster.inject_fault("kill", "europe-0")
            cluster.inject_fault("kill", "europe")
        else:
            writes[1].result(60)
        (east / "taken").write_text("east")
        if not is_control:
            cluster.inject_fault("heal", "all")
            cluster.inject_fault("start", "europe")
        if (results := [write.result(90) for write in writes]) != [is_control] * len(NAMES):
            raise PromiseBroken("writes that succeed only if their creates are durable", f"the results {results}")
        wait_for_session(cluster, cluster.europe)
        cluster.restart_daemon("europe-0")
        try:
            (europe / "taken").rename(europe / "published")
        except OSError as error:
            raise PromiseBroken("a successful rename of east's file", str(error)) from error
        # The node may have stored the other create, which then commits at its restart.
        require_agreement(east, europe, west)
        if (content := (west / "published").read_bytes()) != b"east":
            raise PromiseBroken("east's content", repr(content))


run_script(repeat_missed_trigger(check))
