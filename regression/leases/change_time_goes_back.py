"""Trigger: with no fault, two regions create names in one directory, and make hard links to one file.
Expected: successive stat calls on one mount never show a ctime or mtime that goes back.
Actual: both go back by about 35 ms, because apply stores the proposer's clock and the log orders entries by arrival.
With --control only one region makes the changes.
"""

import os
import threading
import time
from pathlib import Path

from devcluster import DevCluster, PromiseBroken, run_script

DURATION_SECONDS = 10


def add_names(mount: Path, prefix: str, deadline: float) -> None:
    index = 0
    while time.monotonic() < deadline:
        index += 1
        (mount / "uploads" / f"{prefix}-{index}").write_bytes(b"data")
        os.link(mount / "uploads" / "original", mount / "uploads" / f"{prefix}-link-{index}")


def check(is_control: bool) -> None:
    with DevCluster("--shards", "4", "--mounts-per-region", "2") as cluster:
        (cluster.east / "uploads").mkdir()
        (cluster.east / "uploads" / "original").write_bytes(b"data")
        deadline = time.monotonic() + DURATION_SECONDS
        writer_mounts = [cluster.east, cluster.east if is_control else cluster.europe]
        writers = [
            threading.Thread(target=add_names, args=(mount, f"writer{index}", deadline), daemon=True)
            for index, mount in enumerate(writer_mounts)
        ]
        for writer in writers:
            writer.start()
        directory = cluster.get_mount("east-1") / "uploads"
        previous_times: dict[str, int] = {}
        decreases: dict[str, list[float]] = {}
        while time.monotonic() < deadline:
            directory_status, file_status = directory.stat(), (directory / "original").stat()
            current_times = {
                "directory ctime": directory_status.st_ctime_ns,
                "directory mtime": directory_status.st_mtime_ns,
                "file ctime": file_status.st_ctime_ns,
            }
            for field, value in current_times.items():
                if value < previous_times.get(field, 0):
                    decreases.setdefault(field, []).append((previous_times[field] - value) / 1e6)
            previous_times = current_times
            time.sleep(0.001)
        for writer in writers:
            writer.join(30)
        if decreases:
            summary = "; ".join(
                f"{field} went back {len(steps)} times, by up to {max(steps):.0f} ms" for field, steps in decreases.items()
            )
            raise PromiseBroken("no decrease between successive stat calls", summary)


run_script(check)
