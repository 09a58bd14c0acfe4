#!/usr/bin/env python3
"""Prints where the time of a run on many machines went, from the output directories of scale_host.py.

    scripts/scale_report.py --timeline timeline.csv run/*
"""

import argparse
import collections
import gzip
import json
import re
import statistics
import subprocess
from pathlib import Path
from typing import Any, Iterable

import peak
from save_phases import print_save_phases
from scale_host import CPU_STATES, SAMPLE_SECONDS

Host = dict[str, Any]
BUCKET_PATTERN = re.compile(r'(kivo_\w+_seconds)_bucket\{(.*?),?le="(.*)"\}')
# A process or histogram below these is left out.
MIN_CORE_COUNT, MIN_SAMPLE_RATE = 0.02, 20


def load_host(directory: Path) -> Host:
    host: Host = json.loads(gzip.decompress((directory / "host.json.gz").read_bytes()))
    host["name"], host["result_path"] = directory.name, directory / "result.json"
    if "phase_ends" in host:
        host["operations"] = json.loads(host["result_path"].read_text())["operations"]
    return host


def sum_growth(hosts: list[Host], seconds: range) -> peak.Totals:
    totals: peak.Totals = collections.defaultdict(float)
    for host in hosts:
        for period in host["periods"][seconds.start // SAMPLE_SECONDS:seconds.stop // SAMPLE_SECONDS]:
            for name, value in period.items():
                totals[name] += value
    return totals


def sum_matches(growth: peak.Totals, pattern: str) -> float:
    return sum(value for name, value in growth.items() if re.fullmatch(pattern, name))


def find_percentile(values: Iterable[float], share: float) -> float:
    ordered = sorted(values) or [0]
    return ordered[min(len(ordered) - 1, int(share * len(ordered)))]


def format_spread(values: list[float]) -> str:
    return " / ".join(f"{find_percentile(values, share):.1f}" for share in (0.5, 0.9, 1))


def print_table(title: str, rows: list[dict[str, str]]) -> None:
    print(f"\n{title}")
    widths = {name: max(len(name), *(len(row[name]) for row in rows)) for name in rows[0]}
    for row in [{name: name for name in widths}, *rows]:
        print(*(row[name].rjust(width) for name, width in widths.items()))


def print_phase_ends(clients: list[Host]) -> None:
    print("\nseconds until half, 90% and all of the client machines had ended a phase")
    ends = [host["phase_ends"] | {"due": host["start"] + host["warmup"] + host["duration"]} for host in clients]
    for title, start, end in (("mounting", "launch", "mount"), ("last calls and unmounting", "due", "load"), ("reading back", "load", "audit")):
        print(f"{title:26}", format_spread([times[end] - times[start] for times in ends]))


def list_probe_times(clients: list[Host], kind: str, seconds: range) -> list[float]:
    return [duration for host in clients for second, duration in host.get("probe", {}).get(kind, []) if int(second) in seconds]


def print_probe(clients: list[Host], result: dict[str, Any], seconds: range) -> None:
    print("\nms on the bare path: p50; p99. Then a save's multiples of them, and of the round trip")
    for row in result["operations"]:
        if row["operation"] == "save":
            regional = [host for host in clients if host["region"] == row["region"]]
            ping, save = ([find_percentile(list_probe_times(regional, kind, seconds), share) for share in (0.5, 0.99)] for kind in ("ping", "save"))
            if save[0]:
                print(f"{row['region']:7} to a node {ping[0]:.1f}; {ping[1]:.1f}  save {save[0]:.1f}; {save[1]:.1f} ",
                      f"x probe {row['p50_ms'] / save[0]:.2f}; {row['p99_ms'] / save[1]:.2f} ",
                      f"x round trip {row['p50_ms'] / row['floor_ms']:.2f}; {row['p99_ms'] / row['floor_ms']:.2f}")


def describe_use(hosts: list[Host], seconds: range, interface: str) -> dict[str, str]:
    """Returns the means of one machine. The percentages of stalls are those of time in which some thread waited."""
    growth = sum_growth(hosts, seconds)
    elapsed, core_seconds = growth["time"], sum(growth[f"cpu:{state}"] for state in CPU_STATES)
    return {
        **{f"{state}%": f"{100 * growth[f'cpu:{state}'] / core_seconds:.0f}" for state in ("user", "system", "softirq", "steal", "iowait", "idle")},
        **{f"{resource}_stall%": f"{100 * growth[f'pressure:{resource}:some'] / elapsed:.0f}" for resource in ("cpu", "io")},
        "runnable": f"{sum_matches(growth, 'runnable:.*') / elapsed:.1f}",
        "sent_MB/s": f"{sum_matches(growth, f'network:{interface}:sent') / elapsed / 1e6:.0f}",
        "packets/s": f"{sum_matches(growth, f'network:{interface}:sent_packets') / elapsed:.0f}",
        "resent/s": f"{growth['tcp:retransmissions'] / elapsed:.0f}",
        "disk_MB/s": f"{sum_matches(growth, 'disk:.*:written') / elapsed / 1e6:.0f}",
        "disk_busy%": f"{100 * sum_matches(growth, 'disk:.*:busy') / elapsed:.0f}",
    }


def describe_client(host: Host, operation: str) -> dict[str, str]:
    row: dict[str, float] = next((row for row in host["operations"] if row["operation"] == operation), collections.defaultdict(float))
    pings = list_probe_times([host], "ping", range(host["duration"]))
    return {"p50": f"{row['p50_ms']:.0f}", "p99": f"{row['p99_ms']:.0f}", "ping_p99": f"{find_percentile(pings, 0.99):.0f}",
            "audit_s": f"{host['phase_ends']['audit'] - host['phase_ends']['load']:.0f}"}


def describe_node(host: Host, seconds: range) -> dict[str, str]:
    growth = sum_growth([host], seconds)
    return {"served/s": f"{sum_matches(growth, 'kivo_shard_request_duration_seconds_count.*') / growth['time']:.0f}",
            "entries/s": f"{growth['kivo_raft_applied_entries_total'] / growth['time']:.0f}"}


def print_processes(title: str, hosts: list[Host], seconds: range, request_rate: float) -> None:
    growth, rows = sum_growth(hosts, seconds), []
    elapsed = growth["time"] / len(hosts)
    for role in sorted({name.partition(":")[2] for name in growth if name.startswith(("user:", "system:"))}):
        if (cpu_seconds := growth[f"user:{role}"] + growth[f"system:{role}"]) >= MIN_CORE_COUNT * growth["time"]:
            rows.append({"process": role, "cores": f"{cpu_seconds / elapsed:.1f}", "us/req": f"{1e6 * cpu_seconds / elapsed / request_rate:.0f}",
                         "system%": f"{100 * growth[f'system:{role}'] / cpu_seconds:.0f}",
                         "switches/req": f"{growth[f'switches:{role}'] / elapsed / request_rate:.1f}",
                         "runnable_us/switch": f"{1e6 * growth[f'runnable:{role}'] / max(1, growth[f'switches:{role}']):.0f}"})
    print_table(f"processes on the {title}' {sum(host['core_count'] for host in hosts)} cores", rows)


def print_histograms(title: str, hosts: list[Host], seconds: range) -> None:
    growth, buckets, rows = sum_growth(hosts, seconds), collections.defaultdict(list), []
    for name, count in growth.items():
        if match := BUCKET_PATTERN.fullmatch(name):
            buckets[match[1], match[2]].append((float(match[3]), count))
    for (family, labels), counts in sorted(buckets.items()):
        suffix = f"{{{labels}}}" if labels else ""
        if (total := growth[f"{family}_count{suffix}"]) >= MIN_SAMPLE_RATE * len(seconds):
            limits = {f"p{percent}<=": min(limit for limit, count in counts if 100 * count >= percent * total or limit == float("inf")) for percent in (50, 99)}
            rows.append({"histogram": family.removeprefix("kivo_") + suffix, "per_s": f"{total / len(seconds):.0f}",
                         "mean": f"{1000 * growth[f'{family}_sum{suffix}'] / total:.2f}", **{name: f"{1000 * limit:.1f}" for name, limit in limits.items()}})
    if rows:
        print_table(f"ms in the {title}", rows)
    print(*(f"{name.removeprefix('kivo_')} {value / len(seconds):.4g}/s" for name, value in sorted(growth.items()) if re.match(r"kivo_\w+_total", name)), sep="; ")


def print_intervals(nodes: list[Host], clients: list[Host], result: dict[str, Any], interval: int) -> None:
    rows = []
    for start in range(0, int(result["duration_seconds"]), interval):
        seconds = range(start, min(start + interval, int(result["duration_seconds"])))
        timeline = collections.defaultdict(list)
        for row in result["timeline"]:
            if row["second"] in seconds:
                timeline[row["operation"]].append(row)
        growth = sum_growth(nodes + clients, seconds)
        rows.append({
            "second": str(seconds.stop), "done/s": f"{sum(row.get('completed_count', 0) for row in timeline['all']) / len(seconds):.0f}",
            **{f"{name}_{field[:3]}": peak.format_by_region(timeline[name], field) for name, field in (
                ("save", "p50_ms"), ("save", "p99_ms"), ("deliver", "p50_ms"), ("deliver", "p99_ms"))},
            "probe_p99": "/".join(f"{find_percentile(list_probe_times([host for host in clients if host['region'] == region], 'save', seconds), 0.99):.0f}"
                                  for region in peak.REGIONS),
            "backlog": f"{peak.compute_mean_size(timeline['list']):.0f}",
            **{f"{role}_cores": f"{sum_matches(growth, f'(user|system):{role}') / len(seconds):.1f}" for role in ("nodes", "daemons")},
            "stolen": f"{growth['cpu:steal'] / len(seconds):.1f}",
        })
    print_table("the median second of each interval", rows)


def parse_event(text: str) -> peak.Event:
    second, _, name = text.partition("=")
    return peak.Event(int(second), name)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--kivo", default="bin/kivo")
    parser.add_argument("--interval", type=int, default=60, help=f"seconds per row, a multiple of {SAMPLE_SECONDS}")
    parser.add_argument("--interface", default="eth0", help="the network interface whose traffic counts")
    parser.add_argument("--operation", default="save", help="whose latency is shown per machine")
    parser.add_argument("--event", type=parse_event, action="append", help="SECOND=NAME of a fault or its end; repeatable, in order")
    parser.add_argument("--timeline", type=Path, help="a CSV file for every second's latency, which scale_plot.py reads")
    parser.add_argument("directories", type=Path, nargs="+")
    arguments = parser.parse_args()
    hosts = sorted(map(load_host, arguments.directories), key=lambda host: peak.REGIONS.index(host["region"]))
    clients, nodes = [host for host in hosts if "operations" in host], [host for host in hosts if "operations" not in host]
    if not clients or not nodes:
        parser.error(f"the directories are of {len(nodes)} nodes and {len(clients)} client machines: expected at least one of each")
    # The exit status is 1 if a call failed, which the summary shows.
    merged = subprocess.run([arguments.kivo, "bench", "merge", "--json", *(host["result_path"] for host in clients)], stdout=subprocess.PIPE, check=False)
    result, seconds = json.loads(merged.stdout), range(hosts[0]["duration"])
    if arguments.timeline:
        peak.write_timeline(result, arguments.timeline)

    peak.print_summary(result, {"written MB/s": f"{result['written_bytes'] / len(seconds) / 1e6:.0f}", "read back": result["audited_count"],
                                "departures": result["departure_count"], "kills": result["kill_count"]})
    print_probe(clients, result, seconds)
    print_intervals(nodes, clients, result, arguments.interval)
    if arguments.event:
        peak.print_phases(result, arguments.event)
    print()
    print_save_phases([result])
    print_phase_ends(clients)
    for title, group in (("nodes", nodes), ("clients", clients)):
        rows = [{"machine": host["name"], "region": host["region"], "speed": str(host["speed"]), **describe_use([host], seconds, arguments.interface),
                 **(describe_node(host, seconds) if group is nodes else describe_client(host, arguments.operation))} for host in group]
        mean_speed = f"{statistics.mean(host['speed'] for host in group):.0f}"
        mean = dict.fromkeys(rows[0], "") | {"machine": "mean", "speed": mean_speed} | describe_use(group, seconds, arguments.interface)
        print_table(f"machines of the {title}", [*rows, mean])
        print_processes(title, group, seconds, result["offered_requests_per_second"])
        print_histograms(title, group, seconds)


if __name__ == "__main__":
    main()
