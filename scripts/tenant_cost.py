#!/usr/bin/env python3
"""Measures what tenants add to the CPU time of a save, and how long `kivo quota list`, `df` and a revocation take. Requires root.

Four dev clusters get the same fixed rate of saves at the same time, so that the noise of the host affects all alike:

    plain, control   no tenant; their difference is the error of the method
    tenants          each site is a tenant with both limits
    certificate      all sites are in one tenant, and the mount has its certificate

The CPU time is that of the nodes and of the saving mount.
"""

import argparse
import json
import os
import random
import shutil
import subprocess
import tempfile
import time
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from pathlib import Path

from peak import CLOCK_TICKS_PER_SECOND, find_role, read_process_status

MODES = ("plain", "control", "tenants", "certificate")
LIMITS = ("--size", "100GiB", "--files", "10000000")
CONTENT = os.urandom(10 << 10)
WARMUP_SECONDS = 5
SAVER_THREAD_COUNT = 200


class Cluster:
    def __init__(self, arguments: argparse.Namespace, directory: Path) -> None:
        self.arguments, self.directory, self.mode = arguments, directory, directory.name
        self.mount = directory / "saver"
        self.sites = self.mount if self.mode == "certificate" else self.mount / "sites"

    def run_kivo(self, *words: str | Path) -> str:
        environment = os.environ | {"KIVO_CONFIG": str(self.directory / "admin.yaml")}
        return subprocess.run([self.arguments.kivo, *words], env=environment, check=True, stdout=subprocess.PIPE, text=True).stdout

    def start(self) -> None:
        self.run_kivo("dev", "up", "--detach", "--direct-in-region", "--dir", self.directory, "--log-level", "error")
        sites = self.directory / "mnt/east-0/sites"
        sites.mkdir()
        names = [f"site-{site}" for site in range(self.arguments.sites)]
        # A mount creates the entries of one directory in turn, so a batch is faster.
        template = self.directory / "template"
        for name in names:
            (template / name).mkdir(parents=True)
        self.run_kivo("sync", template, sites)
        roots = {"tenants": [f"/sites/{name}" for name in names], "certificate": ["/sites"]}.get(self.mode, [])
        with ThreadPoolExecutor(250) as pool:
            list(pool.map(lambda root: self.run_kivo("quota", "set", root, *LIMITS), roots))
        scope = ["--tenant", "sites"] if self.mode == "certificate" else []
        config = self.run_kivo("cert", "issue", "saver", "--region", "east", *scope).strip()
        self.mount.mkdir()
        self.run_kivo("mount", "--config", config, "--detach", "--log-file", self.directory / "saver.log", self.mount)

    def stop(self) -> None:
        subprocess.run(["umount", "--lazy", self.mount], check=False)
        self.run_kivo("dev", "down", "--dir", self.directory, "--log-level", "error")

    def measure_cpu_seconds(self) -> float:
        tick_count = 0
        for pid in map(int, filter(str.isdigit, os.listdir("/proc"))):
            try:
                command_line = Path(f"/proc/{pid}/cmdline").read_text(errors="replace")
            except OSError:
                continue
            if str(self.mount) in command_line or find_role(pid) == "nodes" and f"{self.directory}/" in command_line:
                fields = read_process_status(pid)
                tick_count += int(fields[11]) + int(fields[12])
        return tick_count / CLOCK_TICKS_PER_SECOND


def save_files(sites: Path, arguments: argparse.Namespace, indexes: range) -> float:
    """Saves at the fixed rate, and returns how late the last save has ended. All sites are equally busy, so that all counters change."""
    start_time, remaining_indexes = time.monotonic(), iter(indexes)

    def run_saver(_: int) -> None:
        for index in remaining_indexes:
            time.sleep(max(0, start_time + (index - indexes.start) / arguments.rate - time.monotonic()))
            with open(f"{sites}/site-{random.Random(index).randrange(arguments.sites)}/{index}", "wb", buffering=0) as file:
                file.write(CONTENT)

    with ThreadPoolExecutor(SAVER_THREAD_COUNT) as pool:
        list(pool.map(run_saver, range(SAVER_THREAD_COUNT)))
    return time.monotonic() - start_time - len(indexes) / arguments.rate


def measure_saves(clusters: list[Cluster], arguments: argparse.Namespace) -> None:
    """Samples only between the phases, so that each cluster has made the same saves in the same time even if it falls behind the rate."""
    warmup = range(arguments.rate * WARMUP_SECONDS)
    measured, samples = range(warmup.stop, warmup.stop + arguments.rate * arguments.duration), []
    with ProcessPoolExecutor(len(clusters)) as pool:
        for indexes in (warmup, measured):
            loads = [pool.submit(save_files, cluster.sites, arguments, indexes) for cluster in clusters]
            delays = [load.result() for load in loads]
            samples.append([cluster.measure_cpu_seconds() for cluster in clusters])
    costs = [1e6 * (after - before) / len(measured) for before, after in zip(*samples)]
    baseline = (costs[0] + costs[1]) / 2
    for cluster, cost, delay in zip(clusters, costs, delays):
        print(f"{cluster.mode:12} {cost:6.0f} us/save  {100 * (cost / baseline - 1):+5.1f}%  last save after {delay:.2f} s")


def print_worst_duration(name: str, call: Callable[[], object], repeat_count: int) -> None:
    durations = []
    for _ in range(repeat_count):
        start_time = time.monotonic()
        call()
        durations.append(time.monotonic() - start_time)
    print(f"{name}: at most {max(durations):.3f} s in {repeat_count} calls")


def measure_commands(tenants: Cluster, certificate: Cluster, arguments: argparse.Namespace) -> None:
    expected_size = len(CONTENT) * arguments.rate * (WARMUP_SECONDS + arguments.duration)

    def require_size(name: str, actual_size: int) -> None:
        if abs(actual_size - expected_size) >= len(CONTENT):
            raise SystemExit(f"{name} shows {actual_size} bytes, expected {expected_size}")

    def list_quotas() -> None:
        require_size("kivo quota list", sum(row["used_bytes"] for row in json.loads(tenants.run_kivo("quota", "list", "--json"))))

    print_worst_duration("kivo quota list", list_quotas, 3)
    for name, path in (("df on the tenant's mount", certificate.mount), ("df in europe", certificate.directory / "mnt/europe-0/sites")):
        print_worst_duration(name, lambda name=name, path=path: require_size(name, shutil.disk_usage(path).used), 3)
    print_worst_duration("kivo cert revoke", lambda: certificate.run_kivo("cert", "revoke", "saver"), 1)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--kivo", type=Path, default=Path("bin/kivo"))
    parser.add_argument("--sites", type=int, default=1000)
    parser.add_argument("--rate", type=int, default=1200, help="saves per second and cluster")
    parser.add_argument("--duration", type=int, default=35, help="seconds")
    arguments = parser.parse_args()
    if min(arguments.sites, arguments.rate, arguments.duration) < 1:
        parser.error("--sites, --rate and --duration must be at least 1")
    scratch = Path(tempfile.mkdtemp(prefix="kivo-tenant-cost-"))
    clusters = [Cluster(arguments, scratch / mode) for mode in MODES]
    with ThreadPoolExecutor(len(clusters)) as pool:
        starts = [pool.submit(cluster.start) for cluster in clusters]
    try:
        for start in starts:
            start.result()
        measure_saves(clusters, arguments)
        measure_commands(clusters[2], clusters[3], arguments)
    finally:
        with ThreadPoolExecutor(len(clusters)) as pool:
            list(pool.map(Cluster.stop, clusters))
        shutil.rmtree(scratch)


if __name__ == "__main__":
    main()
