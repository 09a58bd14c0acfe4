"""Trigger: the only node of europe is killed every 6 s and restarted after 1 s, as by systemd. Prometheus runs deploy/monitoring/alerts.yaml.
Expected: an alert fires; the runbook says that "a node that keeps crashing ... counts as down", and KivoNodeDown takes 2 minutes.
Actual: each successful scrape resets every pending alert. The control leaves the node down. The script runs from the root of a checkout.
"""

import time
from contextlib import ExitStack

from devcluster import DevCluster, PromiseBroken, run_script
from prometheus import query_prometheus, start_prometheus

FAULT_SECONDS = 160


def check(is_control: bool) -> None:
    with DevCluster("--shards", "4") as cluster, ExitStack() as cleanup:
        address = start_prometheus(cluster, cleanup, "5s")
        deadline = time.monotonic() + FAULT_SECONDS
        while time.monotonic() < deadline:
            cluster.inject_fault("kill", "europe")
            time.sleep(1)
            if not is_control:
                cluster.inject_fault("start", "europe")
            time.sleep(5)
            if query_prometheus(address, 'ALERTS{alertstate="firing"}'):
                return
        ages = query_prometheus(address, "max by (alertname) (max_over_time((time() - ALERTS_FOR_STATE)[5m:5s]))")
        raise PromiseBroken("a firing alert", f"none; longest pending periods in seconds: {[(row['metric']['alertname'], row['value'][1]) for row in ages]}")


run_script(check)
