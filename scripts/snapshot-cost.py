#!/usr/bin/env python3
"""Runs scripts/peak.py, and takes snapshots during its warmup, so that it measures the load with those snapshots kept.

Meanwhile, one further mount per region creates symbolic links one at a time, and the slowest call shows the pause.
Compare a run with one that has --snapshots 0. Arguments after "--" go to scripts/peak.py. Requires root.
"""

import argparse
import concurrent.futures
import os
import statistics
import subprocess
import sys
import tempfile
import threading
import time
from pathlib import Path

REGIONS = ("east", "west", "europe")
# The time that the load gets to settle, before the first snapshot and after the last one.
SETTLING_SECONDS = 4


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--kivo", type=Path, default=Path("bin/kivo"))
    parser.add_argument("--snapshots", type=int, default=48)
    parser.add_argument("--interval", type=float, default=0.6, help="seconds from one snapshot to the next")
    parser.add_argument("peak_arguments", nargs="*")
    return parser.parse_args()


def measure_calls(directory: Path, stop_event: threading.Event) -> list[float]:
    """Returns the duration of each call, in ms."""
    durations: list[float] = []
    while not stop_event.is_set():
        start_time = time.monotonic()
        os.symlink("target", directory / str(len(durations)))
        durations.append(1e3 * (time.monotonic() - start_time))
    return durations


def take_snapshots(arguments: argparse.Namespace, admin_config: Path, slot_count: int) -> list[float]:
    """Returns the duration of each command, in ms. It lasts slot_count intervals, however many snapshots it takes."""
    durations = []
    for index in range(slot_count):
        start_time = time.monotonic()
        if index < arguments.snapshots:
            subprocess.check_output([arguments.kivo, "snapshot", "create", f"cost-{index}", "--config", admin_config])
            durations.append(1e3 * (time.monotonic() - start_time))
        time.sleep(max(0, start_time + arguments.interval - time.monotonic()))
    return durations


def measure_pauses(arguments: argparse.Namespace, directory: Path, slot_count: int) -> list[str]:
    """Returns the lines of the summary."""
    admin_config, stop_event = directory / "data/cluster/admin.yaml", threading.Event()
    mount_points = [directory / "data" / region for region in REGIONS]  # peak.py unmounts all below data.
    for mount_point in mount_points:
        mount_point.mkdir()
        subprocess.check_call([arguments.kivo, "mount", "--config", admin_config, "--region", mount_point.name, "--detach",
                               "--log-file", directory / "probes.log", mount_point])
        (mount_point / f"probe-{mount_point.name}").mkdir()
    time.sleep(SETTLING_SECONDS)
    with concurrent.futures.ThreadPoolExecutor(len(REGIONS)) as executor:
        probes = [executor.submit(measure_calls, point / f"probe-{point.name}", stop_event) for point in mount_points]
        try:
            creations = take_snapshots(arguments, admin_config, slot_count)
        finally:
            stop_event.set()
    subprocess.check_call(["umount", *mount_points])
    series = {"snapshot create": creations, **{f"symlink in {region}": probe.result() for region, probe in zip(REGIONS, probes)}}
    return [f"{name}: {len(durations)} calls, p50 {statistics.median(durations):.0f} ms, max {max(durations):.0f} ms"
            for name, durations in series.items() if durations]


def main() -> int:
    arguments = parse_arguments()
    slot_count = max(arguments.snapshots, 48)
    warmup_seconds = round(slot_count * arguments.interval) + 3 * SETTLING_SECONDS
    with tempfile.TemporaryDirectory(prefix="kivo-snapshot-cost-") as name:
        log_path = Path(name, "bench.log")
        with subprocess.Popen([Path(__file__).with_name("peak.py"), "--kivo", arguments.kivo, "--output-directory", name,
                               "--warmup", str(warmup_seconds), *arguments.peak_arguments]) as peak:
            while not log_path.exists() or b"starting the load" not in log_path.read_bytes():
                if peak.poll() is not None:
                    return peak.returncode
                time.sleep(0.1)
            start_time = time.monotonic()
            summary = measure_pauses(arguments, Path(name), slot_count)
            if time.monotonic() - start_time > warmup_seconds:
                summary.append("the snapshots outlasted the warmup: raise --interval")
    print(*summary, sep="\n")
    return peak.returncode


if __name__ == "__main__":
    sys.exit(main())
