"""A Prometheus server with the alerts of deploy/monitoring."""

import json
import subprocess
import urllib.parse
import urllib.request
from contextlib import ExitStack
from pathlib import Path

from devcluster import DevCluster
from polling import wait_until
from ports import reserve_address


def query_prometheus(address: str, expression: str) -> list[dict]:
    with urllib.request.urlopen(f"http://{address}/api/v1/query?query={urllib.parse.quote(expression)}") as response:
        return json.load(response)["data"]["result"]


def start_prometheus(cluster: DevCluster, cleanup: ExitStack, scrape_interval: str) -> str:
    """Returns the address of a Prometheus that scrapes the nodes and mounts of cluster, and evaluates the alerts every 5 s."""
    layout = json.loads(cluster.run_kivo("dev", "list", "--json", "--dir", cluster.directory).stdout)
    configuration = {
        "global": {"scrape_interval": scrape_interval, "evaluation_interval": "5s"},
        "rule_files": [str(Path("deploy/monitoring/alerts.yaml").resolve(strict=True))],
        "scrape_configs": [
            {"job_name": job_name, "static_configs": [{"targets": [process["http_address"] for process in layout[key]]}]}
            for job_name, key in (("kivo-node", "nodes"), ("kivo-mount", "mounts"))
        ],
    }
    path = cluster.scratch / "prometheus.yaml"
    path.write_text(json.dumps(configuration))
    address = reserve_address()
    flags = [f"--config.file={path}", f"--storage.tsdb.path={cluster.scratch / 'tsdb'}", f"--web.listen-address={address}"]
    cleanup.callback(subprocess.Popen(["prometheus", *flags], stderr=subprocess.DEVNULL).kill)
    return address


def wait_for_series(address: str, expression: str, timeout: float = 45) -> None:
    def has_series() -> bool:
        try:
            return bool(query_prometheus(address, expression))
        except OSError:  # The server is still starting.
            return False

    wait_until(has_series, f"{expression} has a result", timeout, interval=0.2)
