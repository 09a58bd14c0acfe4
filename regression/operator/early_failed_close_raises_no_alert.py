"""Trigger: a mount starts, and a close on it fails (its daemon is killed) before Prometheus has scraped it once.
Expected: KivoCloseFailed fires. Actual: the counter's first sample is 1, so increase() is 0 and the alert never fires.
The control waits for the first scrape. The script needs prometheus, and runs from the root of a checkout.
"""

import json
import os
import socket
import subprocess
import time
import urllib.parse
import urllib.request
from contextlib import ExitStack, suppress
from pathlib import Path

from devcluster import DevCluster, PromiseBroken, run_script


def query_prometheus(address: str, expression: str) -> list[dict]:
    with urllib.request.urlopen(f"http://{address}/api/v1/query?query={urllib.parse.quote(expression)}") as response:
        return json.load(response)["data"]["result"]


def start_prometheus(cluster: DevCluster, cleanup: ExitStack) -> str:
    layout = json.loads(cluster.run_kivo("dev", "list", "--json", "--dir", cluster.directory).stdout)
    configuration = {
        "global": {"scrape_interval": "15s", "evaluation_interval": "5s"},
        "rule_files": [str(Path("deploy/monitoring/alerts.yaml").resolve(strict=True))],
        "scrape_configs": [
            {"job_name": job_name, "static_configs": [{"targets": [process["http_address"] for process in layout[key]]}]}
            for job_name, key in (("kivo-node", "nodes"), ("kivo-mount", "mounts"))
        ],
    }
    path = cluster.scratch / "prometheus.yaml"
    path.write_text(json.dumps(configuration))
    with socket.create_server(("127.0.0.1", 0)) as listener:
        address = f"127.0.0.1:{listener.getsockname()[1]}"
    flags = [f"--config.file={path}", f"--storage.tsdb.path={cluster.scratch / 'tsdb'}", f"--web.listen-address={address}"]
    cleanup.callback(subprocess.Popen(["prometheus", *flags], stderr=subprocess.DEVNULL).kill)
    return address


def wait_for_series(address: str, expression: str, timeout: float = 45) -> None:
    deadline = time.monotonic() + timeout
    while time.monotonic() < deadline:
        with suppress(OSError):
            if query_prometheus(address, expression):
                return
        time.sleep(0.2)
    raise TimeoutError(f"{expression} had no result within {timeout} s")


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
        address = start_prometheus(cluster, cleanup)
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
