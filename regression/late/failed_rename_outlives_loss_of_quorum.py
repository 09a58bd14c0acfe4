"""Trigger: east is cut off during a rename, and the other two regions lose each other until that call has failed with EIO.
They reconnect, and west saves a newer version. East's partition heals at least 3 s after the error.
Expected: the newer version stays.
Actual: session timers stand still without a quorum, so the fence is late by the outage, and the rename replaces the saved file.
With --control the other regions stay connected.

The request waits at a follower. --leader cuts off west, whose node leads the logs, and saves from europe. --paused-node pauses east's node
before the call, and cuts off only the mount.
"""

import os
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from devcluster import DevCluster, PromiseBroken, run_script
from polling import wait_until
from saves import CREATE_FLAGS, save_file

MIN_HEAL_DELAY = 3


def try_save(path: Path) -> bool:
    try:
        save_file(path, b"newer", CREATE_FLAGS)
    except OSError:
        return False
    return True


def check(is_control: bool) -> None:
    caller, writer = ("west", "europe") if "--leader" in sys.argv else ("east", "west")
    is_node_paused = "--paused-node" in sys.argv
    other_regions = [] if is_control else [region for region in ("east", "west", "europe") if region != caller]
    with DevCluster("--shards", "4", "--rtt", "east-west=30ms,west-europe=40ms,east-europe=80ms") as cluster, ThreadPoolExecutor(1) as executor:
        wait_until(lambda: "west (hub)" in cluster.run_kivo("status").stdout, "west is the hub", interval=1)
        directory, saved_path = cluster.get_mount(f"{caller}-0"), cluster.get_mount(f"{writer}-0") / "state"
        (directory / "state").write_text("original")
        (directory / "state.tmp").write_text("older")
        time.sleep(5)  # The write leases end, and the hub leads the logs.
        for name in ("state", "state.tmp"):
            (directory / name).stat()
        cluster.inject_fault(*(("pause", f"{caller}-node-0") if is_node_paused else ("partition", caller)))
        start_time = time.monotonic()
        rename_result = executor.submit(os.rename, directory / "state.tmp", directory / "state")
        time.sleep(0.3)
        if is_node_paused:
            cluster.inject_fault("partition", f"{caller}-0")
        for region in other_regions:
            cluster.inject_fault("partition", region)
        if (error := rename_result.exception(60)) is None:
            raise RuntimeError("the rename succeeded in the partition")
        failure_time = time.monotonic()
        for region in other_regions:
            cluster.inject_fault("heal", region)
        wait_until(lambda: try_save(saved_path), f"{writer} has saved the file", interval=0.1)
        time.sleep(max(0, failure_time + MIN_HEAL_DELAY - time.monotonic()))
        print(f"{error!r} after {failure_time - start_time:.1f} s; healing {time.monotonic() - failure_time:.1f} s later")
        if is_node_paused:
            cluster.inject_fault("resume", f"{caller}-node-0")
            time.sleep(3)  # The node serves the request before the mount can reopen its session.
        cluster.inject_fault("heal", "all")
        time.sleep(6)  # The delayed request arrives.
        if (content := saved_path.read_text()) != "newer":
            raise PromiseBroken("'newer', whose fsync and close succeeded", repr(content))


run_script(check)
