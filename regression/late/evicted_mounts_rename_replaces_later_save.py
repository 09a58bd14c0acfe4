"""Trigger: the delay of west's mount grows to 2.2 s, and then to 6 s. The mount sends a rename, and the operator evicts its session.
The refusal of an earlier renewal fails the rename with EIO. East then saves a newer version.
Expected: the newer version stays.
Actual: the session is fenced only when its term ends or its client reopens, and the rename replaces the saved file before that.
With --control east saves after `kivo evict` has returned.
"""

import json
import os
import time
from concurrent.futures import ThreadPoolExecutor

from devcluster import DevCluster, PromiseBroken, run_script
from polling import wait_until
from saves import CREATE_FLAGS, save_file

# A renewal must start in the second before the rename.
ATTEMPT_COUNT, RENEWAL_INTERVAL = 3, 2


def find_session(cluster: DevCluster) -> dict | None:
    rows = json.loads(cluster.run_kivo("sessions", "--json").stdout)
    return next((row for row in rows if row["region"] == "west" and row["state"] == "live"), None)


def run_attempt(cluster: DevCluster, executor: ThreadPoolExecutor, name: str, is_control: bool) -> str:
    wait_until(lambda: find_session(cluster), "west has a session", interval=0.5)
    (cluster.east / name).write_text("original")
    (cluster.east / f"{name}.tmp").write_text("older")
    time.sleep(3.5)  # The write leases end.
    session = find_session(cluster)
    assert session
    time.sleep((RENEWAL_INTERVAL - 0.7 - session["idle_seconds"]) % RENEWAL_INTERVAL)
    for suffix in ("", ".tmp"):
        (cluster.west / f"{name}{suffix}").stat()
    cluster.inject_fault("delay", "west-0>*", "2200ms")
    time.sleep(1)
    cluster.inject_fault("delay", "west-0>*", "6s")
    start_time = time.monotonic()
    rename_result = executor.submit(os.rename, cluster.west / f"{name}.tmp", cluster.west / name)
    eviction = executor.submit(cluster.run_kivo, "evict", str(session["session"]))
    time.sleep(0.1)
    save_file(cluster.east / name, b"concurrent", CREATE_FLAGS)  # This waits for west's lease, so that the next save does not.
    error = rename_result.exception(60)
    print(f"+{time.monotonic() - start_time:.1f} s: rename has ended with {error!r}")
    if is_control:
        eviction.result()
    save_file(cluster.east / name, b"newer", CREATE_FLAGS)
    eviction.result()
    cluster.inject_fault("heal", "all")
    time.sleep(7)  # The delayed requests arrive.
    return (cluster.europe / name).read_text()


def check(is_control: bool) -> None:
    with DevCluster("--shards", "4") as cluster, ThreadPoolExecutor(2) as executor:
        for attempt in range(ATTEMPT_COUNT):
            if (content := run_attempt(cluster, executor, f"state-{attempt}", is_control)) != "newer":
                raise PromiseBroken("'newer', whose fsync and close succeeded", repr(content))


run_script(check)
