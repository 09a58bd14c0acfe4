"""A saved write has a ctime from before a read that returned the old content, so an incremental backup never copies it.

Trigger: west overwrites a file and closes it, while europe keeps opening and reading it. The round trips are 300 ms, and there is no fault.
Expected: the final ctime is later than the start of each read that got the old content. `tar --listed-incremental` relies on that.
Actual: it is the time at which the commit entered the log. The control reads only before the close.
With --partition, europe is cut off during the close, and reads the old content until its lease ends.
"""

import os
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from devcluster import DevCluster, PromiseBroken, run_script

ATTEMPT_COUNT = 3


def heal_later(cluster: DevCluster) -> None:
    time.sleep(5)
    cluster.inject_fault("heal", "all")


def check(is_control: bool) -> None:
    round_trips = "east-west=300ms,east-europe=300ms,west-europe=300ms"
    with DevCluster("--shards", "2", "--rtt", round_trips) as cluster, ThreadPoolExecutor() as pool:
        for attempt in range(ATTEMPT_COUNT):
            writer_path, reader_path = (mount / f"prices-{attempt}" for mount in (cluster.west, cluster.europe))
            writer_path.write_text("old")
            time.sleep(2)
            read_time = time.time()
            reader_path.read_text()
            descriptor = os.open(writer_path, os.O_WRONLY)
            os.write(descriptor, b"new")
            if "--partition" in sys.argv:
                cluster.inject_fault("partition", "europe")
                pool.submit(heal_later, cluster)
            close_result = pool.submit(os.close, descriptor)
            while not is_control and not close_result.done():
                start_time = time.time()
                if reader_path.read_text() == "old":
                    read_time = start_time
                time.sleep(0.005)
            close_result.result()
            if (lag := read_time - reader_path.stat().st_ctime) > 0:
                raise PromiseBroken("a ctime after the last read of the old content", f"one {lag * 1000:.0f} ms before its start")


run_script(check)
