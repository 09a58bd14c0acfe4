#!/usr/bin/env python3
"""Counts the WAN round trips of real programs on the mounts of a dev cluster, by the time of each system call.

Each program runs repeatedly in all regions at once: in a directory of each region, and in one that all regions write.
The round trips are several times the usual ones, so that a busy host does not change the counts.
It needs strace and the traced programs. WordPress needs MariaDB, and PHP with mysqli and gd.
"""

import argparse
import collections
import contextlib
import os
import random
import re
import statistics
import sys
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass

sys.dont_write_bytecode = True
from programs import PROGRAMS, CommandFactory, Environment, run_quietly, run_wordpress_database

REGIONS = ("east", "west", "europe")
ROUND_TRIP_MILLISECONDS = {"east-west": 30, "east-europe": 70, "west-europe": 80}
NEAREST_MILLISECONDS = {"east": 30, "west": 30, "europe": 70}

PATH_CHANGE = re.compile(r"(mkdir|rmdir|rename|unlink|link|symlink|l?chown|fchownat|chmod|fchmodat|truncate|utime)")
CONTENT_CHANGE = re.compile(r"(p?write|ftruncate|sendfile|fallocate)")
TRACE_LINE = re.compile(r"(\w+)\((.*)\) += (-?\d+)(.*) <([\d.]+)>$")
DESCRIPTOR = re.compile(r"(\d+)<([^>]*)>")


@dataclass
class Call:
    name: str
    text: str
    seconds: float
    # Set if a promise makes the call wait for a commit.
    is_durable: bool


def parse_trace(path: str, mount: str) -> list[Call]:
    """Returns the calls of one process that concern mount."""
    calls, dirty_paths, is_inside = [], set(), False
    with open(path, errors="replace") as file:
        for line in file:
            if not (match := TRACE_LINE.match(line)):
                continue
            name, arguments, result, suffix, seconds = match.groups()
            is_inside = is_inside or name == "chdir" and mount in arguments
            if name == "execve" or mount not in line and not (is_inside and re.match(r'"[^/]', arguments)):
                continue
            descriptor = DESCRIPTOR.match(arguments)
            is_durable = False
            if int(result) < 0:
                pass
            elif name == "openat":
                is_durable = "O_EXCL" in arguments
                if not is_durable and "O_TRUNC" in arguments:
                    dirty_paths.add(DESCRIPTOR.match(result + suffix)[2])
            elif name == "copy_file_range":
                dirty_paths.add(DESCRIPTOR.findall(arguments)[1][1])
            elif CONTENT_CHANGE.match(name):
                dirty_paths.add(descriptor[2])
            elif name in ("fchmod", "fchown") or name == "utimensat" and ">, NULL, " in arguments:
                # It commits with the descriptor's unsaved writes, if there are any.
                is_durable = descriptor[2] not in dirty_paths
            elif name in ("close", "fsync", "fdatasync"):
                is_durable = descriptor[2] in dirty_paths
                dirty_paths.discard(descriptor[2])
            else:
                is_durable = bool(PATH_CHANGE.match(name))
            calls.append(Call(name, line.strip().replace(mount, ""), float(seconds), is_durable))
    return calls


def trace_command(command: list[str], mount: str) -> list[Call]:
    with tempfile.TemporaryDirectory() as directory:
        run_quietly("strace", "-ff", "-T", "-y", "-s0", "-e", "trace=%file,%desc", "--seccomp-bpf", "-o", f"{directory}/trace", *command)
        return [call for name in sorted(os.listdir(directory)) for call in parse_trace(f"{directory}/{name}", mount)]


def write_until_stopped(directory: str, region: str, is_stopped: threading.Event) -> None:
    """Keeps directory shared, whatever the program does in it."""
    while not is_stopped.wait(random.uniform(1, 3)):
        run_quietly("sh", "-c", 'ls "$1" && echo content > "$1/$2"', "sh", directory, f"other-{region}-{time.monotonic_ns()}")


def measure_region(options: argparse.Namespace, make_command: CommandFactory, path: str, region: str, is_shared: bool) -> list[list[Call]]:
    """Returns the traces of the runs that started after the warm-up."""
    mount, traces = f"{options.cluster}/mnt/{region}-0", []
    warm_time, is_stopped = time.monotonic() + options.warmup, threading.Event()
    writer = threading.Thread(target=write_until_stopped, args=(f"{mount}/{path}", region, is_stopped))
    if is_shared:
        writer.start()
    try:
        for number in range(1000):
            is_warm = number > 0 and time.monotonic() >= warm_time
            trace = trace_command(make_command(f"{mount}/{path}", f"{region}-{number}"), mount)
            if is_warm:
                traces.append(trace)
            if len(traces) == options.runs:
                return traces
            time.sleep(random.uniform(0.5, 1.5) * options.pause)
    finally:
        is_stopped.set()
        if is_shared:
            writer.join()
    return traces


def measure_program(options: argparse.Namespace, environment: Environment, program: str, is_shared: bool) -> dict[str, list[list[Call]]]:
    def prepare_directory(region: str) -> tuple[CommandFactory, str]:
        path = f"{program}-shared" if is_shared else f"{program}-{region}"
        os.mkdir(directory := f"{options.cluster}/mnt/{region}-0/{path}")
        return PROGRAMS[program](environment, directory), path

    with ThreadPoolExecutor() as pool:
        prepared = [prepare_directory("east")] * len(REGIONS) if is_shared else list(pool.map(prepare_directory, REGIONS))
        runs = [pool.submit(measure_region, options, *prepared[index], region, is_shared) for index, region in enumerate(REGIONS)]
        return {region: run.result() for region, run in zip(REGIONS, runs)}


def summarize_region(options: argparse.Namespace, region: str, traces: list[list[Call]]) -> tuple[str, list[str]]:
    """Returns the medians of one region, and a line for each kind of call that waited."""
    trip_seconds = NEAREST_MILLISECONDS[region] * options.scale / 1000
    waits = [[call for call in trace if call.seconds > trip_seconds * 0.7] for trace in traces]
    durable_count = statistics.median_low(sum(call.is_durable for call in trace) for trace in traces)
    trip_count = statistics.median_low(sum(call.seconds for call in calls) / trip_seconds for calls in waits)
    other_count = statistics.median_low(sum(not call.is_durable for call in calls) for calls in waits)
    by_kind = collections.defaultdict(list)
    for call in (call for calls in waits for call in calls):
        by_kind[call.name, call.is_durable].append(call)
    details = [
        f"    {region} {name}{'' if is_durable else ' (not durable)'}: {len(calls) / len(traces):.1f} per run, "
        f"{statistics.mean(call.seconds for call in calls) / trip_seconds:.1f} trips each, as in {max(calls, key=lambda call: call.seconds).text[:150]}"
        for (name, is_durable), calls in sorted(by_kind.items())
    ]
    return f"{durable_count} | {trip_count:.1f} | {other_count}", details


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--kivo", default="bin/kivo", type=os.path.abspath)
    parser.add_argument("--program", action="append", choices=PROGRAMS, help="default: all")
    parser.add_argument("--wordpress", help="an unpacked WordPress with one theme; without it those programs are skipped")
    parser.add_argument("--scale", type=int, default=3, help="factor of the round-trip times")
    parser.add_argument("--warmup", type=float, default=25, help="seconds")
    parser.add_argument("--pause", type=float, default=2, help="mean seconds between the runs of a region")
    parser.add_argument("--runs", type=int, default=7, help="measured runs per region")
    parser.add_argument("--jobs", type=int, default=8, help="programs that run at once")
    parser.add_argument("--verbose", action="store_true", help="list the calls that waited")
    return parser.parse_args()


def main() -> None:
    options = parse_options()
    programs = [name for name in options.program or PROGRAMS if options.wordpress or not name.startswith("wordpress")]
    round_trips = ",".join(f"{link}={milliseconds * options.scale}ms" for link, milliseconds in ROUND_TRIP_MILLISECONDS.items())
    with contextlib.ExitStack() as stack:
        environment = Environment(options.kivo, stack.enter_context(tempfile.TemporaryDirectory()), options.wordpress)
        options.cluster = f"{environment.local_directory}/cluster"
        if any(name.startswith("wordpress") for name in programs):
            stack.enter_context(run_wordpress_database(environment))
        stack.callback(run_quietly, options.kivo, "dev", "down", "--dir", options.cluster)
        run_quietly(options.kivo, "dev", "up", "--detach", "--dir", options.cluster, "--rtt", round_trips)
        pool = stack.enter_context(ThreadPoolExecutor(options.jobs))
        cases = [(program, is_shared) for program in programs for is_shared in (False, True)]
        results = pool.map(lambda case: measure_program(options, environment, *case), cases)
        print("For east, west and europe: durable calls | waiting, in round trips to the nearest region | other calls that waited")
        for (program, is_shared), result in zip(cases, results):
            summaries = [summarize_region(options, region, result[region]) for region in REGIONS]
            print(f"{program:18} {'shared' if is_shared else 'owned':7}", *(f"{summary:20}" for summary, _ in summaries), flush=True)
            if options.verbose:
                print(*(line for _, details in summaries for line in details), sep="\n")


if __name__ == "__main__":
    main()
