"""Trigger: a mount starts, and a close on it fails (its daemon is killed) before Prometheus has scraped it once.
Expected: KivoCloseFailed fires. Actual: the counter's first sample is 1, so increase() is 0 and the alert never fires.
The control waits for the first scrape. The script needs prometheus, and runs from the root of a checkout.
"""

import os
from contextlib import ExitStack

from devcluster import DevCluster, PromiseBroken, run_script
from prometheus import start_prometheus, wait_for_series


def fail_close(cluster: DevCluster) -> None:
    descriptor = os.open(cluster.east / "upload", os.O_WRONLY | os.O_CREAT | os.O_EXCL)
    os.write(descriptor, b"unsaved")
    cluster.inject_fault("kill", "east-0")
    try:
        os.close(descriptor)
    except OSError:
        return
    raise RuntimeError("close succeeded")


def check(is_control: bool) -> None:
    with DevCluster("--shards", "4") as cluster, ExitStack() as cleanup:
        cluster.inject_fault("stop", "east-0")
        address = start_prometheus(cluster, cleanup, "15s")
        wait_for_series(address, 'up{job="kivo-mount"} == 0')
        cluster.inject_fault("start", "east-0")
        if is_control:
            wait_for_series(address, "count(kivo_mount_failed_closes_total) == 3")
        fail_close(cluster)
        wait_for_series(address, "kivo_mount_failed_closes_total > 0")
        try:
            wait_for_series(address, 'ALERTS{alertname="KivoCloseFailed"}', timeout=36)
        except TimeoutError:
            raise PromiseBroken("KivoCloseFailed", "no alert after three scrapes of a positive counter") from None


run_script(check)
