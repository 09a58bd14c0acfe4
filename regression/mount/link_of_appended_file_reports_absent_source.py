"""`link` fails with ENOENT although its source exists, after the removal of another link to a log that is being appended to.

Trigger: no fault. East and west append to a log, and europe follows it. West adds a second link. After that has returned, europe
removes the second link, and then links the log's permanent name to a new one.
The source has existed throughout.
Expected: every link succeeds.
Control: nobody appends.
"""

import multiprocessing
import os
import random
import time
from pathlib import Path

from devcluster import DevCluster, PromiseBroken, run_script

LOG_COUNT, DURATION_SECONDS = 4, 60


def append_records(path: Path, deadline: float) -> None:
    with open(path, "ab", buffering=0) as log:
        while time.monotonic() < deadline:
            log.write(b"x" * 200)
            os.fsync(log.fileno())
            time.sleep(random.random() * 0.05)


def follow_log(path: Path, deadline: float) -> None:
    with open(path, "rb", buffering=0) as log:
        while time.monotonic() < deadline:
            log.read(65536)
            time.sleep(random.random() * 0.01)


def count_links(west: Path, europe: Path, name: str, deadline: float) -> tuple[int, int]:
    """Returns the numbers of europe's links, and of those that failed."""
    link_count = failure_count = 0
    while time.monotonic() < deadline:
        link_count += 1
        second, third = (f"links-{random.randrange(6)}/{name}-{link_count}-{suffix}" for suffix in ("second", "third"))
        os.stat(europe / name / "log")
        os.link(west / name / "log", west / second)
        os.unlink(europe / second)
        try:
            os.link(europe / name / "log", europe / third)
        except FileNotFoundError:
            failure_count += 1
        else:
            os.unlink(europe / third)
    return link_count, failure_count


def check(is_control: bool) -> None:
    round_trips = "east-west=5ms,east-europe=10ms,west-europe=10ms"
    with DevCluster("--shards", "4", "--rtt", round_trips) as cluster, multiprocessing.Pool(5 * LOG_COUNT) as pool:
        for index in range(6):
            (cluster.east / f"links-{index}").mkdir()
        deadline, workers, counters = time.monotonic() + DURATION_SECONDS, [], []
        for name in map(str, range(LOG_COUNT)):
            (cluster.east / name).mkdir()
            (cluster.east / name / "log").write_text("first")
            workers += [pool.apply_async(follow_log, (cluster.europe / name / "log", deadline)) for _ in range(2)]
            for mount in () if is_control else (cluster.east, cluster.west):
                workers.append(pool.apply_async(append_records, (mount / name / "log", deadline)))
            counters.append(pool.apply_async(count_links, (cluster.west, cluster.europe, name, deadline)))
        link_count, failure_count = map(sum, zip(*(counter.get(DURATION_SECONDS + 60) for counter in counters)))
        for worker in workers:
            worker.get(60)
        print(f"{link_count} links")
        if failure_count:
            raise PromiseBroken("every link to succeed", f"ENOENT for {failure_count} of {link_count}")


run_script(check)
