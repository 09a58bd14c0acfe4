"""Trigger: east and europe rename the same two existing names at once, just after west, which has read them, is cut off.
Europe has an older version of the target open, and neither renaming mount has a fault. --control omits the partition.
Expected: one of two renames of `next` to `current` fails with ENOENT, and two exchanges restore both names.
Actual: all calls succeed, and europe's call has no effect: one file has two claimants, and an exchange is lost.
"""

import ctypes
import os
import time
from concurrent.futures import ThreadPoolExecutor

from devcluster import DevCluster, PromiseBroken, run_script

RENAME_EXCHANGE = 2
PAIR_COUNT = 12
ROUND_COUNT = 5
LIBC = ctypes.CDLL(None, use_errno=True)


def rename_at_time(directory_descriptor: int, flags: int, start_time: float) -> bool:
    time.sleep(max(0, start_time - time.monotonic()))
    is_successful = LIBC.renameat2(directory_descriptor, b"next", directory_descriptor, b"current", flags) == 0
    os.close(directory_descriptor)
    return is_successful


def run_round(cluster: DevCluster, round_index: int, is_control: bool) -> list[str]:
    names = [f"pair-{round_index}-{index}" for index in range(PAIR_COUNT)]
    readers: list[int] = []

    def prepare_pair(name: str) -> list[int]:
        directory = cluster.east / name
        directory.mkdir()
        for file_name in ("next", "current", "temporary"):
            (directory / file_name).write_text(file_name)
        # Europe's kernel keeps a dentry for an open file that is then replaced, so it looks the target up twice.
        readers.append(os.open(cluster.europe / name / "current", os.O_RDONLY))
        (directory / "temporary").rename(directory / "current")
        time.sleep(1.2)
        (cluster.west / name / "current").read_text()
        return [os.open(mount / name, os.O_PATH) for mount in (cluster.europe, cluster.east)]

    with ThreadPoolExecutor(2 * PAIR_COUNT) as pool:
        descriptors = list(pool.map(prepare_pair, names))
        if not is_control:
            cluster.inject_fault("partition", "west")
        start_time, races = time.monotonic() + 0.05, []
        for index, (europe_descriptor, east_descriptor) in enumerate(descriptors):
            flags = RENAME_EXCHANGE * (index % 2)
            # East's call must commit between europe's lookups of the source and of the target.
            europe_call = pool.submit(rename_at_time, europe_descriptor, flags, start_time)
            east_call = pool.submit(rename_at_time, east_descriptor, flags, start_time + 0.015 * index)
            races.append((names[index], flags, europe_call, east_call))

    failures = []
    for name, flags, europe_call, east_call in races:
        if europe_call.result() and east_call.result():
            if flags == 0:
                failures.append(f"{name}: both renames succeeded")
            elif (cluster.east / name / "next").read_text() != "next":
                failures.append(f"{name}: two exchanges succeeded and the names are exchanged once")
    for reader in readers:
        os.close(reader)
    cluster.inject_fault("heal", "all")
    cluster.run_kivo("status", "--wait-healthy", "60s")
    return failures


def check_renames(is_control: bool) -> None:
    with DevCluster("--shards", "4") as cluster:
        for round_index in range(ROUND_COUNT):
            if failures := run_round(cluster, round_index, is_control):
                raise PromiseBroken("an effect of every successful rename", "; ".join(failures))


run_script(check_renames)
