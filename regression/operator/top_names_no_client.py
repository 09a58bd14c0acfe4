"""Trigger: one mount saves in a loop, and then waits for a paused mount that has cached the file. Both repeat after east has failed.
Expected: `kivo top --by client` lists the saving mount first with its rates, and names the paused one beside the slow request.
The control pauses no mount, and keeps every region up.
"""

import json
import os
import threading

from devcluster import DevCluster, PromiseBroken, run_script
from polling import poll_until


def get_report(cluster: DevCluster) -> dict:
    return json.loads(cluster.run_kivo("top", "--by", "client", "--rows", "1000", "--json").stdout)


def check_rates(cluster: DevCluster, region: str) -> None:
    is_done = threading.Event()

    def save_files() -> None:
        while not is_done.is_set():
            (cluster.get_mount(f"{region}-0") / "busy").write_bytes(bytes(100 << 10))

    def has_rates() -> bool:
        busiest = get_report(cluster)["clients"][0]
        load = busiest["load"] or {}
        return f"{region}-0" in busiest["mount"] and load.get("writes_per_second") and load.get("written_bytes_per_second")

    saver = threading.Thread(target=save_files)
    saver.start()
    is_listed = poll_until(has_rates, timeout=60, interval=1)
    is_done.set()
    saver.join()
    if not is_listed:
        raise PromiseBroken(f"{region}-0 first, with its rates", str(get_report(cluster)["clients"]))


def check_awaited_mount(cluster: DevCluster, saver: str, holder: str) -> None:
    def is_holder_named() -> bool:
        # The holder has buffered a write under its lease.
        descriptor = os.open(cluster.get_mount(holder) / "shared", os.O_WRONLY)
        os.write(descriptor, b"buffered")
        cluster.inject_fault("pause", holder)
        (cluster.get_mount(saver) / "shared").write_bytes(b"saved")
        cluster.inject_fault("resume", holder)
        try:
            os.close(descriptor)
        except OSError:
            pass  # The pause has outlasted the lease.
        return any(holder in row.get("awaited_mount", "") for row in get_report(cluster)["slowest_requests"])

    (cluster.get_mount(saver) / "shared").write_bytes(b"first")
    # A starved host can end the lease, or the session, by itself.
    if not poll_until(is_holder_named, timeout=90):
        raise PromiseBroken(f"a slow request that waited for {holder}", str(get_report(cluster)["slowest_requests"][:5]))


def check(is_control: bool) -> None:
    with DevCluster() as cluster:
        check_rates(cluster, "west")
        if not is_control:
            check_awaited_mount(cluster, "east-0", "europe-0")
            cluster.inject_fault("kill", "east")
            check_rates(cluster, "europe")
            check_awaited_mount(cluster, "europe-0", "west-0")
        print(cluster.run_kivo("top", "--by", "client", "--rows", "4").stdout)


run_script(check)
