"""Another mount's append lands inside a visible caller's append of over 256 segments, and every call succeeds.

Trigger: east appends a record of 1,000 segments with O_DSYNC. Its mount is paused once the first part is saved, until west has appended.
Expected: a whole record, or an error. Actual: the next part takes a new lease. The control pauses nothing.
"""

import os
from concurrent.futures import ThreadPoolExecutor

from devcluster import DevCluster, PromiseBroken, run_script

SEGMENT_COUNT = 1000


def check(is_control: bool) -> None:
    round_trips = "east-west=300ms,east-europe=300ms,west-europe=300ms"
    with DevCluster("--shards", "1", "--rtt", round_trips) as cluster, ThreadPoolExecutor() as pool:
        appender = os.open(cluster.east / "log", os.O_WRONLY | os.O_CREAT | os.O_APPEND | os.O_DSYNC)
        append = pool.submit(os.writev, appender, [b"e"] * SEGMENT_COUNT)
        while not append.done() and (cluster.west / "log").stat().st_size == 0:
            pass
        if not is_control:
            cluster.inject_fault("pause", "east-0")
        with open(cluster.west / "log", "ab") as file:
            file.write(b"w")
        if not is_control:
            cluster.inject_fault("resume", "east-0")
        if append.exception() or append.result() < SEGMENT_COUNT:
            return
        if 0 < (offset := (cluster.europe / "log").read_bytes().index(b"w")) < SEGMENT_COUNT:
            raise PromiseBroken("a whole record", f"west's byte at offset {offset} of it")


run_script(check)
