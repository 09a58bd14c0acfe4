"""The failover from one slow node loses unsaved writes of a healthy mount, if they need chunks and another mount changes the file.

Trigger: east overwrites 64 KiB of each file every 0.1 s, east's node gets 650 ms of delay, and west saves one byte of each file.
Expected: east moves to another replica and no call fails, as when its node is killed.
Actual: write and fsync fail with EIO, because the commits wait for uploads through the slow node until the leases have expired.
--control leaves the fault out. --inline writes 100 bytes, which need no chunk. --pause and --kill replace the delay.
"""

import errno
import os
import random
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from devcluster import DevCluster, PromiseBroken, run_script

FILE_COUNT = 20
ATTEMPT_COUNT = 3
FAULTS = {"--pause": (["pause"], "resume"), "--kill": (["kill"], "start")}


def check(is_control: bool) -> None:
    (action, *arguments), repair = next((FAULTS[flag] for flag in sys.argv if flag in FAULTS), (["delay", "650ms"], "heal"))
    data, finished = b"e" * (100 if "--inline" in sys.argv else 65536), threading.Event()
    with DevCluster("--shards", "2") as cluster, ThreadPoolExecutor(2 * FILE_COUNT) as pool:

        def write_repeatedly(index: int) -> None:
            # The commits of the files start at different times within the write-back delay of 1 s.
            time.sleep(index / FILE_COUNT)
            with open(cluster.east / str(index), "wb", buffering=0) as file:
                while not finished.wait(0.1):
                    os.pwrite(file.fileno(), data, 100)
                os.fsync(file.fileno())

        def save_byte(index: int) -> None:
            with open(cluster.west / str(index), "r+b", buffering=0) as file:
                file.write(b"w")

        calls = [pool.submit(write_repeatedly, index) for index in range(FILE_COUNT)]
        try:
            # The outcome depends on the time since the last lease renewal, so the fault is repeated.
            for attempt in range(ATTEMPT_COUNT):
                time.sleep((12 if attempt else 4) + random.random())
                if not is_control:
                    cluster.inject_fault(action, "east-node-0", *arguments)
                calls += [pool.submit(save_byte, index) for index in range(FILE_COUNT)]
                time.sleep(6)
                if not is_control:
                    cluster.inject_fault(repair, "east-node-0")
                if any(call.done() for call in calls[:FILE_COUNT]):
                    print(f"a writer has failed in attempt {attempt + 1}")
                    break
        finally:
            finished.set()
        errors = [error for call in calls if (error := call.exception())]
        if unexpected := [error for error in errors if getattr(error, "errno", None) != errno.EIO]:
            raise unexpected[0]
        if errors:
            raise PromiseBroken("no failed call", f"EIO on {len(errors)} of {FILE_COUNT} files")


run_script(check)
