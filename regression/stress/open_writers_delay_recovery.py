"""After a session has ended with many open files and lost writes, the mount needs over 30 s more to work again.

Trigger: west keeps 100,000 files open and starts to write each. It is cut off for 13 s.
Expected: a save and a rename of a new file succeed within 30 s of the heal.
Actual: the work grows with the product of lost and open files, as in recordLostReads.
--control opens 5,000 files.
"""

import os
import time

from devcluster import DevCluster, PromiseBroken, run_script
from open_writers import open_writers

FILE_COUNT, CONTROL_FILE_COUNT, MAX_SECONDS = 100_000, 5_000, 30


def check(is_control: bool) -> None:
    with DevCluster("--shards", "4") as cluster, open_writers(cluster, CONTROL_FILE_COUNT if is_control else FILE_COUNT) as start_signal:
        start_signal.set()
        time.sleep(0.3 if is_control else 3)  # Writes must be unsaved at the partition.
        cluster.inject_fault("partition", "west")
        time.sleep(13)
        cluster.inject_fault("heal", "all")
        start_time = time.monotonic()
        while time.monotonic() - start_time < 4 * MAX_SECONDS:
            try:
                (cluster.west / "temporary").write_bytes(b"content")
                print(f"saved after {time.monotonic() - start_time:.1f} s")
                os.rename(cluster.west / "temporary", cluster.west / "published")
                break
            except OSError:
                time.sleep(0.2)
        seconds = time.monotonic() - start_time
        lost_count = (cluster.directory / "logs" / "west-0.log").read_text().count("buffered changes of a file were lost")
        print(f"finished after {seconds:.1f} s, with {lost_count} lost files")
        if seconds > MAX_SECONDS:
            raise PromiseBroken(f"a save and a rename within {MAX_SECONDS} s of the heal", f"{seconds:.0f} s")


run_script(check)
