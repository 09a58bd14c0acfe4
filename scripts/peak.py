#!/usr/bin/env python3
"""Runs a fraction of the peak on one machine, through real mounts, and prints its cost over time and its latency.

The default is a third of the peak: one spool of 336 mounts, each at the peak's 65.5 requests/s, on 32 cores.
Arguments after "--" go to "kivo bench". Requires root. A sixth of the peak on 14 cores:

    scripts/peak.py --clients 56 --node-cpus 18-22 --proxy-cpus 23 --load-cpus 24-31

A scenario adds a fault, and prints the worst second of each phase. With --output-directory, timeline.csv has every second.
"""

import argparse
import collections
import csv
import http.client
import json
import os
import shutil
import statistics
import subprocess
import sys
import tempfile
import time
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any, Callable, DefaultDict, NamedTuple

REGIONS = ("east", "west", "europe")
PEAK_RATE_PER_MOUNT = 2750 / 42
# Each blocked request is a thread. This keeps the load below 11,000 threads, a third of a kernel.pid_max of 32,768.
MAX_THREADS_PER_REGION = 3600
CLOCK_TICKS_PER_SECOND = os.sysconf("SC_CLK_TCK")
# A supervisor counts as part of its daemon.
ROLES_BY_COMMAND = {"server": "nodes", "mount": "daemons", "mount-daemon": "daemons", "bench": "load", "dev": "proxy"}
ROLES = ("nodes", "daemons", "load", "proxy")

# Maps "time", "stolen", a role or a metric of the nodes to its growth since the start of the measurement.
Totals = DefaultDict[str, float]


class Event(NamedTuple):
    second: int
    # An action of "kivo dev fault", or one of SURGE_ACTIONS.
    action: str
    target: str = ""


SURGE_ACTIONS = ("surge", "surge-end")
# The goal is that latency is back this many seconds after an event.
RECOVERY_SECONDS = 10
FAULT_START_SECOND = 10
CLIENT_STATE_ARGUMENTS = ["--cached-files", "5000", "--held-locks", "5"]


class Scenario(NamedTuple):
    start_action: str
    end_action: str
    target: str
    fault_seconds: int
    bench_arguments: list[str]


SCENARIOS = {
    "hub-loss": Scenario("kill", "start", "east", 25, CLIENT_STATE_ARGUMENTS),
    # The region's calls fail and its locks are lost once the cut has outlasted their sessions, so the exit status is 1.
    "region-cut": Scenario("partition", "heal", "europe", 40, CLIENT_STATE_ARGUMENTS),
    "overload": Scenario(*SURGE_ACTIONS, "", 60, []),
}


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--kivo", type=Path, default=Path("bin/kivo"), help="the binary of the nodes, mounts and proxy")
    parser.add_argument("--load-kivo", type=Path, help="the binary of the load generator, to compare builds under the same one")
    parser.add_argument("--workload", default="publisher")
    parser.add_argument("--clients", type=int, default=112, help="mounts per region")
    parser.add_argument("--rate", type=float, help="requests per second and region (default: 65.5 per mount)")
    parser.add_argument("--api", action="store_true", help="use the Go API instead of mounts")
    parser.add_argument("--churn", help="mean lifetime of a mount; 0 keeps all (default: 3m, and 0 in a scenario)")
    parser.add_argument("--scenario", choices=SCENARIOS, help="east's nodes are killed, europe is cut off, or the rate is four times as high")
    parser.add_argument("--fault-seconds", type=int, help="duration of the scenario's fault (default: 25, 40 and 60)")
    parser.add_argument("--fault-target", help="region or node of the scenario's fault")
    parser.add_argument("--shards", type=int, default=8)
    parser.add_argument("--rtt", default="east-west=30ms")
    parser.add_argument("--warmup", type=int, default=15, help="seconds")
    parser.add_argument("--duration", type=int, help="seconds (default: 300, or until 30 after the scenario's fault)")
    parser.add_argument("--interval", type=int, default=30, help="seconds per row")
    parser.add_argument("--node-cpus", default="0-10")
    parser.add_argument("--proxy-cpus", default="11")
    parser.add_argument("--load-cpus", default="12-31", help="of the load generator and the mounts")
    parser.add_argument("--output-directory", type=Path, help="keeps the result, samples and logs (default: a temporary one)")
    parser.add_argument("bench_arguments", nargs="*")
    arguments = parser.parse_args()
    arguments.events = []
    if arguments.scenario:
        add_scenario(arguments, SCENARIOS[arguments.scenario])
    elif arguments.fault_seconds is not None or arguments.fault_target:
        parser.error("--fault-seconds and --fault-target require --scenario")
    arguments.churn = arguments.churn or "3m"
    arguments.duration = 300 if arguments.duration is None else arguments.duration
    if min(arguments.clients, arguments.duration, arguments.interval) < 1:
        parser.error("--clients, --duration and --interval must be at least 1")
    if arguments.events and not FAULT_START_SECOND < arguments.events[-1].second < arguments.duration:
        parser.error(f"the fault starts at second {FAULT_START_SECOND}: --fault-seconds must be at least 1, and end it before --duration")
    if os.geteuid() != 0:
        parser.error("mounting requires root")
    if not arguments.kivo.is_file():
        parser.error(f"--kivo is {arguments.kivo}, which is not a file: run make build")
    arguments.rate = arguments.rate or round(arguments.clients * PEAK_RATE_PER_MOUNT)
    arguments.kivo = arguments.kivo.resolve()
    return arguments


def add_scenario(arguments: argparse.Namespace, scenario: Scenario) -> None:
    """Sets the events of arguments, and the defaults that scenario changes."""
    fault_seconds = scenario.fault_seconds if arguments.fault_seconds is None else arguments.fault_seconds
    end_second, target = FAULT_START_SECOND + fault_seconds, arguments.fault_target or scenario.target
    arguments.events = [Event(FAULT_START_SECOND, scenario.start_action, target), Event(end_second, scenario.end_action, target)]
    arguments.duration = end_second + 3 * RECOVERY_SECONDS if arguments.duration is None else arguments.duration
    arguments.churn = arguments.churn or "0"
    surge_arguments = [f"--surge-start={FAULT_START_SECOND}s", f"--surge-duration={fault_seconds}s"] if scenario.start_action in SURGE_ACTIONS else []
    arguments.bench_arguments = [*scenario.bench_arguments, *surge_arguments, *arguments.bench_arguments]


def read_node_metrics(address: str, has_buckets: bool = False) -> dict[str, float]:
    """Returns no metrics for a node that is down."""
    try:
        with urllib.request.urlopen(f"http://{address}/metrics", timeout=5) as response:
            rows = [line.rpartition(" ") for line in response.read().decode().splitlines()
                    if line[0] != "#" and (has_buckets or "_bucket" not in line)]
    except (OSError, http.client.HTTPException):
        return {}
    return {name: float(value) for name, _, value in rows}


def list_descendants(root_pids: list[int]) -> list[int]:
    """Returns root_pids and the processes below them."""
    children = collections.defaultdict(list)
    for name in filter(str.isdigit, os.listdir("/proc")):
        if fields := read_process_status(int(name)):
            children[int(fields[1])].append(int(name))
    found = list(root_pids)
    for parent in found:
        found += children[parent]
    return found


def read_process_status(pid: int) -> list[str]:
    """Returns the fields of /proc/PID/stat that follow the name, or none if the process has exited."""
    try:
        return Path(f"/proc/{pid}/stat").read_text(errors="replace").rpartition(")")[2].split()
    except OSError:
        return []


def find_role(pid: int) -> str:
    try:
        return ROLES_BY_COMMAND.get(Path(f"/proc/{pid}/cmdline").read_text(errors="replace").split("\0")[1], "other")
    except (OSError, IndexError):
        return "other"


class Sampler:
    """Sums the growth of counters whose sources come and go. A process's CPU time after the last sample before its exit is lost."""

    def __init__(self, node_addresses: list[str], root_pids: list[int]) -> None:
        self.node_addresses, self.root_pids = node_addresses, root_pids
        self.last_values: dict[tuple[object, str], float] = {}
        self.totals: Totals = collections.defaultdict(float)

    def record_value(self, source: object, name: str, value: float) -> None:
        self.totals[name] += max(0, value - self.last_values.get((source, name), 0))
        self.last_values[source, name] = value

    def sample_processes(self) -> None:
        for pid in list_descendants(self.root_pids):
            if fields := read_process_status(pid):
                start_time, tick_count = fields[19], int(fields[11]) + int(fields[12])
                self.record_value((pid, start_time), find_role(pid), tick_count / CLOCK_TICKS_PER_SECOND)

    def take_sample(self) -> Totals:
        self.sample_processes()
        self.record_value(None, "time", time.monotonic())
        self.record_value(None, "stolen", int(Path("/proc/stat").read_text().split()[8]) / CLOCK_TICKS_PER_SECOND)
        for address in self.node_addresses:
            for name, value in read_node_metrics(address).items():
                self.record_value(address, name, value)
        return self.totals.copy()


def compute_costs(before: Totals, after: Totals, rate: float) -> dict[str, str]:
    """Returns the columns of the time series. A request is one that the load generator offered."""
    growth = collections.defaultdict(float, {name: value - before[name] for name, value in after.items()})
    seconds = growth["time"]
    request_count = len(REGIONS) * rate * seconds
    served_count = sum(value for name, value in growth.items() if name.startswith("kivo_shard_request_duration_seconds_count"))
    return {
        **{f"{role}_cores": f"{growth[role] / seconds:.2f}" for role in (*ROLES, "stolen")},
        **{f"{role}_us/req": f"{1e6 * growth[role] / request_count:.0f}" for role in ROLES},
        "served/s": f"{served_count / seconds:.0f}",
        "entries/req": f"{growth['kivo_raft_applied_entries_total'] / len(REGIONS) / request_count:.3f}",
        "allocs/req": f"{growth['go_memstats_mallocs_total'] / request_count:.0f}",
        "KB/req": f"{growth['go_memstats_alloc_bytes_total'] / 1e3 / request_count:.1f}",
        "ordered/s": f"{growth['kivo_shard_ordered_reads_total'] / seconds:.0f}",
        "recall_timeouts": f"{growth['kivo_shard_recall_timeouts_total']:.0f}",
        "handoffs": f"{growth['kivo_shard_handoffs_total']:.0f}",
    }


def set_affinity(pid: int, cpus: str) -> None:
    subprocess.check_output(["taskset", "-apc", cpus, str(pid)])


def inject_faults(arguments: argparse.Namespace, cluster_directory: Path, controller_pid: int, start_time: float) -> None:
    for event in arguments.events:
        if event.action in SURGE_ACTIONS:
            continue
        time.sleep(max(0, start_time + event.second - time.monotonic()))
        # The nodes that the proxy's process starts inherit its affinity.
        set_affinity(controller_pid, arguments.node_cpus if event.action == "start" else arguments.proxy_cpus)
        subprocess.check_output([arguments.kivo, "dev", "fault", "--dir", cluster_directory, event.action, event.target])
        set_affinity(controller_pid, arguments.proxy_cpus)


def measure_costs(arguments: argparse.Namespace, sampler: Sampler, start_time: float) -> list[Totals]:
    """Prints one row per interval, and returns the samples."""
    samples = [sampler.take_sample()]
    for second in range(1, arguments.duration + 1):
        time.sleep(max(0, start_time + second - time.monotonic()))
        if second % arguments.interval == 0 or second == arguments.duration:
            samples.append(sampler.take_sample())
            costs = compute_costs(samples[-2], samples[-1], arguments.rate)
            if len(samples) == 2:
                print("second", *costs)
            print(f"{second:6}", *(value.rjust(len(name)) for name, value in costs.items()), flush=True)
        elif second % 2 == 0:
            sampler.sample_processes()
    return samples


def format_by_region(rows: list[dict[str, Any]], field: str, aggregate: Callable[[list[float]], float] = statistics.median) -> str:
    """Returns each region's aggregate of field."""
    return "/".join(f"{aggregate([row[field] for row in rows if row['region'] == region] or [0]):.0f}" for region in REGIONS)


def format_latencies(rows: list[dict[str, Any]], seconds: float) -> str:
    rate = sum(row["count"] for row in rows) / seconds
    return f"{rate:6.0f}/s p50 {format_by_region(rows, 'p50_ms'):12} p99 {format_by_region(rows, 'p99_ms')}"


def print_timeline(result: dict[str, Any], interval: int) -> None:
    print("\nthe median second of each interval; the size of a list is the spool's backlog")
    for operation in sorted({row["operation"] for row in result["timeline"]}):
        for start in range(0, int(result["duration_seconds"]), interval):
            end = min(start + interval, result["duration_seconds"])
            rows = [row for row in result["timeline"] if row["operation"] == operation and start <= row["second"] < end]
            print(f"{operation:12} {end:4.0f} size {compute_mean_size(rows):6.0f} {format_latencies(rows, end - start)}")


def write_timeline(result: dict[str, Any], path: Path) -> None:
    with path.open("w", newline="") as timeline_file:
        fields = ("second", "operation", "region", "count", "completed_count", "p50_ms", "p99_ms", "max_ms")
        writer = csv.DictWriter(timeline_file, fields, extrasaction="ignore")
        writer.writeheader()
        writer.writerows(result["timeline"])


def list_phases(events: list[Event], duration: int) -> list[tuple[str, range]]:
    """Returns the name and seconds of each phase. The second before an event counts with it, because its last calls meet the event."""
    phases = [("before", range(events[0].second - 1))]
    for event, end_second in zip(events, [*(later.second - 1 for later in events[1:]), duration]):
        recovery_second = min(event.second + RECOVERY_SECONDS, end_second)
        phases += [(event.action, range(event.second - 1, recovery_second)), ("  later", range(recovery_second, end_second))]
    return [(name, seconds) for name, seconds in phases if seconds]


def print_phases(result: dict[str, Any], events: list[Event]) -> None:
    print("\nper phase: operations completed per second; then, by the second in which they were due, failed operations,",
          "the median and the highest save p99 of a second, and the slowest operation")
    for name, seconds in list_phases(events, int(result["duration_seconds"])):
        rows = collections.defaultdict(list)
        for row in result["timeline"]:
            if row["second"] in seconds:
                rows[row["operation"]].append(row)
        goodput = sum(row.get("completed_count", 0) for row in rows["all"]) / len(seconds)
        print(f"{name:9} {seconds.start:3}-{seconds.stop:<3} {goodput:6.0f} {format_by_region(rows['failed'], 'count', sum):10}",
              f"{format_by_region(rows['save'], 'p99_ms'):14} {format_by_region(rows['save'], 'p99_ms', max):14}",
              format_by_region(rows["all"], "max_ms", max))


def compute_mean_size(rows: list[dict[str, Any]]) -> float:
    return float(sum(row["bytes"] for row in rows) / max(1, sum(row["count"] for row in rows)))


def print_summary(result: dict[str, Any], costs: dict[str, str]) -> None:
    seconds, rows_by_operation = result["duration_seconds"], collections.defaultdict(list)
    for row in result["operations"]:
        rows_by_operation[row["operation"]].append(row)
    print(f"\nsummary: {result['client_count']} clients, {result['offered_requests_per_second']:.0f} requests/s; ms for east/west/europe")
    for operation, rows in sorted(rows_by_operation.items()):
        if "<" not in operation:
            print(f"{operation:12} {format_latencies(rows, seconds)}")
    if claims := rows_by_operation["claim"]:
        shares = [{"region": row["region"], "share": 100 * row["count"] / sum(other["count"] for other in claims)} for row in claims]
        print(f"share of claims {format_by_region(shares, 'share')}%; mean backlog {compute_mean_size(rows_by_operation['list']):.0f}")
    print(*(f"{name} {value}" for name, value in costs.items()), sep="; ")
    print(f"durable/s {result['durable_mutation_count'] / seconds:.0f}; never started {result['missed_count']};"
          f" errors {result['error_count']}; wrong answers {result['wrong_answer_count']}", *result.get("first_failures", [])[:1])


def start_cluster(arguments: argparse.Namespace, cluster_directory: Path) -> Any:
    """Returns the layout of the cluster."""
    command = [arguments.kivo, "dev", "up", "--dir", cluster_directory, "--detach", "--json", "--mounts-per-region", "0",
               "--shards", str(arguments.shards), "--rtt", arguments.rtt]
    if b"--direct-in-region" in subprocess.check_output([*command, "--help"]):  # Earlier releases lack it.
        command.append("--direct-in-region")
    layout = json.loads(subprocess.check_output(["taskset", "-c", arguments.node_cpus, *command]))
    set_affinity(layout["controller_pid"], arguments.proxy_cpus)
    return layout


def build_bench_command(arguments: argparse.Namespace, data_directory: Path) -> list[Any]:
    command = ["taskset", "-c", arguments.load_cpus, arguments.load_kivo or arguments.kivo, "bench", arguments.workload, "--json",
               "--dir", data_directory / "cluster", "--clients", str(arguments.clients), "--rate", str(arguments.rate),
               "--concurrency", str(max(1, min(256, MAX_THREADS_PER_REGION // arguments.clients))), "--size", "10KiB",
               "--host", "peak", "--run-id", "peak", "--seed", "1",
               "--warmup", f"{arguments.warmup}s", "--duration", f"{arguments.duration}s"]
    if not arguments.api:
        command += ["--mount-each", data_directory / "mounts", "--processes", str(arguments.clients), "--churn", arguments.churn]
    if arguments.load_kivo:
        command += ["--mount-executable", arguments.kivo]
    return [*command, *arguments.bench_arguments]


def run_benchmark(arguments: argparse.Namespace, output_directory: Path) -> int:
    """Returns the exit status of kivo bench."""
    layout = start_cluster(arguments, output_directory / "data/cluster")
    result_path, log_path = output_directory / "result.json", output_directory / "bench.log"
    with result_path.open("w") as result_file, log_path.open("w") as log_file:
        bench = subprocess.Popen(build_bench_command(arguments, output_directory / "data"), stdout=result_file, stderr=log_file)
    try:
        subprocess.check_output(["taskset", "-pc", arguments.load_cpus, str(os.getpid())])
        while b"starting the load" not in log_path.read_bytes():
            if bench.poll() is not None:
                sys.exit(f"kivo bench exited before the load started:\n{log_path.read_text(errors='replace')[:1500]}")
            time.sleep(0.1)
        time.sleep(arguments.warmup)
        sampler = Sampler([node["http_address"] for node in layout["nodes"]], [layout["controller_pid"], bench.pid])
        start_time = time.monotonic()
        with ThreadPoolExecutor() as executor:
            faults = executor.submit(inject_faults, arguments, output_directory / "data/cluster", layout["controller_pid"], start_time)
            samples = measure_costs(arguments, sampler, start_time)
            faults.result()
        bench.wait()
    finally:
        bench.terminate()
        bench.wait()
    (output_directory / "samples.json").write_text(json.dumps(samples))
    if result_path.stat().st_size == 0:
        sys.exit(f"kivo bench printed no result:\n{log_path.read_text(errors='replace')[-1500:]}")
    result = json.loads(result_path.read_text())
    write_timeline(result, output_directory / "timeline.csv")
    print_timeline(result, arguments.interval)
    print_summary(result, compute_costs(samples[0], samples[-1], result["offered_requests_per_second"] / len(REGIONS)))
    if arguments.events:
        print_phases(result, arguments.events)
    return bench.returncode


def main() -> int:
    arguments = parse_arguments()
    with tempfile.TemporaryDirectory(prefix="kivo-peak-") as temporary_directory:
        output_directory = (arguments.output_directory or Path(temporary_directory)).resolve()
        data_directory = output_directory / "data"
        data_directory.mkdir(parents=True, exist_ok=True)
        subprocess.check_call(["mount", "-t", "tmpfs", "-o", "size=60%", "tmpfs", data_directory])
        try:
            return run_benchmark(arguments, output_directory)
        finally:
            subprocess.run([arguments.kivo, "dev", "down", "--dir", data_directory / "cluster"], capture_output=True, check=False)
            if (data_directory / "cluster/logs").exists():
                shutil.copytree(data_directory / "cluster/logs", output_directory / "logs", dirs_exist_ok=True)
            subprocess.check_call(["umount", "--recursive", "--lazy", data_directory])


if __name__ == "__main__":
    sys.exit(main())
