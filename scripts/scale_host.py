#!/usr/bin/env python3
"""Runs one machine's part of a benchmark on many machines, and records what the machine does meanwhile.

Run it on every machine with the same --start, --warmup and --duration. On a node's machine it only records. On a client's, the command
after "--" is "kivo bench", which gets those three values from this script. scale_report.py reads the output directories.

    scripts/scale_host.py --region east --start 1800000000 --output-directory run/east-0 --node 127.0.0.1:7401
    scripts/scale_host.py --region east --start 1800000000 --output-directory run/client-0 --probe east-0:7402 -- \\
        bin/kivo bench publisher --config client.yaml --region east --mount-each /mnt/bench --clients 42 --processes 42 --rate 2750 --run-id peak
"""

import argparse
import collections
import datetime
import gzip
import hashlib
import json
import os
import subprocess
import sys
import time
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import peak

SAMPLE_SECONDS = 5
# Scraping every mount costs a client's machine about 0.5 s of CPU time.
MOUNT_SCRAPE_SECONDS = 30
PROFILE_SECONDS = 15
PROFILED_MOUNT_COUNT = 2
CPU_STATES = ("user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal")
SECTOR_SIZE = 512
# Maps a message of kivo bench to the phase that it ends.
PHASES_BY_MESSAGE = {"the clients are ready": "mount", "reading back what was saved": "load"}


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--region", required=True, choices=peak.REGIONS)
    parser.add_argument("--start", type=int, required=True, help="Unix time at which the warm-up begins")
    parser.add_argument("--warmup", type=int, default=15, help="seconds")
    parser.add_argument("--duration", type=int, default=600, help="seconds")
    parser.add_argument("--output-directory", type=Path, required=True)
    parser.add_argument("--node", help="loopback HOST:PORT of this machine's node's http_listen")
    parser.add_argument("--probe", action="append", help="HOST:PORT of scale_probe.py on a node of this region; repeatable")
    parser.add_argument("--profile-second", type=int, action="append", default=[], help="when to take CPU profiles; repeatable")
    parser.add_argument("command", nargs="*")
    arguments = parser.parse_args()
    if bool(arguments.node) == bool(arguments.command):
        parser.error("expected either --node or a kivo bench command")
    if arguments.start + arguments.warmup < time.time():
        parser.error(f"--start is {arguments.start}, and the warm-up has ended: the time is {time.time():.0f}")
    return arguments


def read_text(path: str) -> str:
    """Returns "" for the file of a process that has exited, or one that this kernel lacks."""
    try:
        with open(path, errors="replace") as opened:
            return opened.read()
    except OSError:
        return ""


def list_pids(directory: str = "/proc") -> list[int]:
    """Returns none for the task directory of a process that has exited."""
    try:
        return [int(name) for name in os.listdir(directory) if name.isdigit()]
    except OSError:
        return []


def read_machine_counters() -> dict[str, float]:
    """Returns seconds, bytes and counts since the boot."""
    ticks = read_text("/proc/stat").split()[1:]
    counters = {f"cpu:{state}": int(count) / peak.CLOCK_TICKS_PER_SECOND for state, count in zip(CPU_STATES, ticks)}
    counters["time"] = time.monotonic()
    for resource in ("cpu", "io", "memory"):
        for line in read_text(f"/proc/pressure/{resource}").splitlines():
            counters[f"pressure:{resource}:{line.split()[0]}"] = int(line.rpartition("=")[2]) / 1e6
    for line in read_text("/proc/net/dev").splitlines()[2:]:
        name, fields = line.split(":")[0].strip(), line.split(":")[1].split()
        counters |= {f"network:{name}:{key}": int(fields[index]) for key, index in (("received", 0), ("sent", 8), ("sent_packets", 9))}
    for fields in map(str.split, read_text("/proc/diskstats").splitlines()):
        if os.path.exists(f"/sys/block/{fields[2]}/device"):
            counters |= {f"disk:{fields[2]}:{key}": int(fields[index]) * factor for key, index, factor in (
                ("read", 5, SECTOR_SIZE), ("writes", 7, 1), ("written", 9, SECTOR_SIZE), ("busy", 12, 1e-3))}
    names, values = [line.split() for line in read_text("/proc/net/snmp").splitlines() if line.startswith("Tcp:")]
    return counters | {"tcp:retransmissions": int(values[names.index("RetransSegs")])}


def list_mount_addresses() -> list[str]:
    commands = [read_text(f"/proc/{pid}/cmdline").split("\0") for pid in list_pids() if peak.find_role(pid) == "daemons"]
    return sorted({command[command.index("--metrics-address") + 1] for command in commands if "--metrics-address" in command})


class MachineSampler(peak.Sampler):
    """Covers every process of the machine. Those that are not Kivo's count under their own name."""

    def sample_processes(self) -> None:
        for pid in list_pids():
            if not (fields := peak.read_process_status(pid)):
                continue
            if (role := peak.find_role(pid)) == "other":
                role = "kernel" if fields[1] == "2" else read_text(f"/proc/{pid}/comm").strip()
            for name, index in (("user", 11), ("system", 12)):
                self.record_value((pid, fields[19]), f"{name}:{role}", int(fields[index]) / peak.CLOCK_TICKS_PER_SECOND)
            for thread_id in list_pids(f"/proc/{pid}/task"):
                if counts := read_text(f"/proc/{pid}/task/{thread_id}/schedstat").split():
                    self.record_value(thread_id, f"runnable:{role}", int(counts[1]) / 1e9)
                    self.record_value(thread_id, f"switches:{role}", int(counts[2]))

    def sample_metrics(self, addresses: list[str]) -> None:
        for address in addresses:
            for name, value in peak.read_node_metrics(address, has_buckets=True).items():
                self.record_value(address, name, value)

    def take_sample(self) -> peak.Totals:
        for name, value in read_machine_counters().items():
            self.record_value(None, name, value)
        self.sample_processes()
        self.sample_metrics(self.node_addresses)
        return self.totals.copy()


def sleep_until(unix_time: float) -> None:
    time.sleep(max(0, unix_time - time.time()))


def record_growth(arguments: argparse.Namespace) -> list[dict[str, float]]:
    """Returns the growth of every counter in each period of SAMPLE_SECONDS."""
    sampler, periods = MachineSampler([arguments.node] if arguments.node else [], []), []
    previous: peak.Totals = collections.defaultdict(float)
    for second in range(0, arguments.duration + 1, SAMPLE_SECONDS):
        sleep_until(arguments.start + arguments.warmup + second)
        if second % MOUNT_SCRAPE_SECONDS == 0 and arguments.command:
            sampler.sample_metrics(list_mount_addresses())
        current = sampler.take_sample()
        periods.append({name: round(value - previous[name], 4) for name, value in current.items() if value > previous[name]})
        previous = current
    return periods[1:]


def save_profile(address: str, path: Path) -> None:
    try:
        urllib.request.urlretrieve(f"http://{address}/debug/pprof/profile?seconds={PROFILE_SECONDS}", path)
    except OSError as error:
        print(f"no profile from {address}: {error}", file=sys.stderr)


def save_profiles(arguments: argparse.Namespace, second: int) -> None:
    sleep_until(arguments.start + arguments.warmup + second)
    with ThreadPoolExecutor() as executor:
        for index, address in enumerate([arguments.node] if arguments.node else list_mount_addresses()[-PROFILED_MOUNT_COUNT:]):
            executor.submit(save_profile, address, arguments.output_directory / f"cpu-{second}-{index}.pprof")


def run_bench(arguments: argparse.Namespace) -> dict[str, float]:
    """Returns the Unix time at which each phase ended. Failures are in the result, so the exit status is ignored."""
    start = datetime.datetime.fromtimestamp(arguments.start, datetime.timezone.utc).isoformat()
    command = [*arguments.command, "--json", "--start-at", start, "--warmup", f"{arguments.warmup}s", "--duration", f"{arguments.duration}s"]
    phase_ends, result_path = {"launch": time.time()}, arguments.output_directory / "result.json"
    with result_path.open("w") as result_file, (arguments.output_directory / "bench.log").open("w", buffering=1) as log_file:
        with subprocess.Popen(command, stdout=result_file, stderr=subprocess.PIPE, text=True, errors="replace") as bench:
            for line in bench.stderr or ():
                log_file.write(line)
                phase_ends |= {phase: time.time() for message, phase in PHASES_BY_MESSAGE.items() if message in line}
    return phase_ends | {"audit": time.time()}


def run_probe(arguments: argparse.Namespace) -> Any:
    return json.loads(subprocess.check_output([sys.executable, Path(__file__).with_name("scale_probe.py"), "measure",
        "--start", str(arguments.start + arguments.warmup), "--duration", str(arguments.duration), *arguments.probe]))


def describe_machine() -> dict[str, Any]:
    """speed is the MB/s of MD5 on one core, for comparing the machines."""
    start_time = time.thread_time()
    hashlib.md5(bytes(100_000_000))
    models = [line.partition(": ")[2] for line in read_text("/proc/cpuinfo").splitlines() if line.startswith("model name")]
    return {"core_count": os.cpu_count(), "model": "".join(models[:1]), "speed": round(100 / (time.thread_time() - start_time))}


def main() -> None:
    arguments = parse_arguments()
    arguments.output_directory.mkdir(parents=True)
    record = describe_machine() | {name: getattr(arguments, name) for name in ("region", "start", "warmup", "duration")}
    with ThreadPoolExecutor(3 + len(arguments.profile_second)) as executor:
        tasks: dict[str, Any] = {"periods": executor.submit(record_growth, arguments)}
        if arguments.command:
            tasks["phase_ends"] = executor.submit(run_bench, arguments)
        if arguments.probe:
            tasks["probe"] = executor.submit(run_probe, arguments)
        for second in arguments.profile_second:
            executor.submit(save_profiles, arguments, second)
        record |= {name: task.result() for name, task in tasks.items()}
    (arguments.output_directory / "host.json.gz").write_bytes(gzip.compress(json.dumps(record).encode()))


if __name__ == "__main__":
    main()
