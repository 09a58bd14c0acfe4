#!/usr/bin/env python3
"""Runs regression scripts, each on its own cluster. The working directory must be the root of a Kivo checkout.

Exits with 1 if a script did not reach its assertion, failed without being listed in expected_failures.txt or limits.txt,
or is listed without the mark `intermittent` and passed in every repetition.
"""

import argparse
import math
import os
import signal
import subprocess
import sys
import tempfile
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

ROOT = Path(__file__).resolve().parent
OUTCOMES = {0: "PASS", 1: "FAIL"}
LIST_NAMES = ("expected_failures", "limits")
FULL_SIZE_LIST_NAME = "full_size"
DURATIONS_PATH = ROOT / "durations.list"
# A listed script that fails in 90% of its runs passes this many in a row once in 100,000 times.
LISTED_RUN_COUNT = 5


@dataclass(frozen=True)
class ListEntry:
    list_name: str
    is_intermittent: bool
    is_slow: bool


@dataclass(frozen=True)
class RunResult:
    outcome: str
    duration_seconds: float
    detail: str


def find_scripts() -> dict[str, Path]:
    """Returns all scripts by AREA/SCRIPT."""
    paths = (path for path in sorted(ROOT.glob("*/*.py")) if any(call in path.read_text() for call in ("run_script(", "runpy.run_path(")))
    return {f"{path.parent.name}/{path.stem}": path for path in paths}


def read_rows(path: Path) -> list[list[str]]:
    """Returns the words of each line that is neither blank nor a comment."""
    return [words for line in path.read_text().splitlines() if (words := line.partition("#")[0].split())]


def read_list_entries(scripts: dict[str, Path]) -> dict[str, ListEntry]:
    """Returns the entries of both lists by script name. Exits if one is malformed, repeated, or has no script."""
    entries: dict[str, ListEntry] = {}
    for list_name in LIST_NAMES:
        for name, *marks in read_rows(ROOT / f"{list_name}.txt"):
            if name not in scripts:
                sys.exit(f"{list_name}.txt lists {name}, which is not a script")
            if name in entries:
                sys.exit(f"{list_name}.txt lists {name}, which {entries[name].list_name}.txt already lists")
            if marks not in ([], ["intermittent"], ["slow"]):
                sys.exit(f"{list_name}.txt marks {name} as {' '.join(marks)!r}; expected no mark, 'intermittent' or 'slow'")
            entries[name] = ListEntry(list_name, is_intermittent="intermittent" in marks, is_slow="slow" in marks)
    return entries


def select_names(patterns: list[str], scripts: dict[str, Path], entries: dict[str, ListEntry]) -> set[str]:
    """Returns the scripts that patterns select by AREA, SCRIPT, AREA/SCRIPT or list name, or all but the slow ones if patterns is empty."""
    full_size_names = {name for name, *_ in read_rows(ROOT / f"{FULL_SIZE_LIST_NAME}.txt")}
    if unknown_names := full_size_names - scripts.keys():
        sys.exit(f"{FULL_SIZE_LIST_NAME}.txt lists {min(unknown_names)}, which is not a script")
    selected_names: set[str] = set()
    for pattern in patterns:
        if pattern == FULL_SIZE_LIST_NAME:
            selected_names.update(full_size_names)
        elif pattern in LIST_NAMES:
            selected_names.update(name for name, entry in entries.items() if entry.list_name == pattern)
        elif matches := [name for name in scripts if pattern.removesuffix(".py") in (name, *name.split("/"))]:
            selected_names.update(matches)
        else:
            sys.exit(f"no area, script or list is named {pattern!r}")
    return selected_names if patterns else {name for name in scripts.keys() - full_size_names if name not in entries or not entries[name].is_slow}


def read_durations(scripts: dict[str, Path]) -> dict[str, float]:
    return {name: float(seconds) for name, seconds in read_rows(DURATIONS_PATH) if name in scripts}


def write_durations(durations: dict[str, float]) -> None:
    rows = [f"{name} {seconds:.0f}\n" for name, seconds in sorted(durations.items())]
    DURATIONS_PATH.write_text("".join(["# Seconds per script, for the start order. Written by `run.py --save-durations`.\n", *rows]))


def run_one_script(name: str, script: Path, run_index: int, options: argparse.Namespace) -> RunResult:
    """Prints and returns the outcome: PASS, FAIL or ERROR. ERROR means that the script did not reach its assertion."""
    suffix = f".{run_index}" if run_index else ""
    log_path = options.log_directory / f"{script.parent.name}.{script.stem}{suffix}.log"
    start_time = time.monotonic()
    with log_path.open("w") as log:
        process = subprocess.Popen(
            [sys.executable, "-B", script, *(["--control"] if options.control else [])],
            stdin=subprocess.DEVNULL,
            stdout=log,
            stderr=log,
            env=os.environ | {"KIVO": os.path.abspath(options.kivo), "PYTHONPATH": str(ROOT)},
        )
        try:
            outcome = OUTCOMES.get(process.wait(options.timeout), "ERROR")
        except subprocess.TimeoutExpired:
            outcome = "ERROR"
            # SIGINT lets the script stop its cluster.
            process.send_signal(signal.SIGINT)
            try:
                process.wait(120)
            except subprocess.TimeoutExpired:
                process.kill()
            print(f"timed out after {options.timeout} s", file=log)
    summary = (log_path.read_text(errors="replace").splitlines() or [""])[-1]
    if not summary.startswith(outcome):
        outcome = "ERROR"
    detail = summary.removeprefix(outcome).removeprefix(": ")[:240]
    duration_seconds = time.monotonic() - start_time
    print(f"{outcome} {name} ({duration_seconds:.0f} s) {detail}\n", end="", flush=True)
    return RunResult(outcome, duration_seconds, detail)


def run_with_repetitions(name: str, script: Path, entry: ListEntry | None, options: argparse.Namespace) -> RunResult:
    """Returns the last result. Only a script that must fail is repeated, and only while it passes."""
    for run_index in range(LISTED_RUN_COUNT if entry and not entry.is_intermittent else 1):
        result = run_one_script(name, script, run_index, options)
        if result.outcome != "PASS":
            break
    return result


def describe_mismatch(name: str, outcome: str, entry: ListEntry | None) -> str | None:
    """Returns why outcome fails the run, or None if it does not."""
    if outcome == "ERROR" or (outcome == "FAIL" and not entry):
        return f"unexpected {outcome}: {name}"
    if outcome == "PASS" and entry and not entry.is_intermittent:
        return f"unexpected PASS: {name} passed {LISTED_RUN_COUNT} times in a row, but {entry.list_name}.txt lists it"
    return None


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("names", nargs="*", metavar="NAME", help="AREA, SCRIPT, AREA/SCRIPT, expected_failures, limits or full_size; default: all but the slow ones")
    parser.add_argument("--kivo", default="bin/kivo")
    parser.add_argument("--control", action="store_true", help="leave each trigger out; every script must pass")
    parser.add_argument("--jobs", type=int, default=8)
    parser.add_argument("--timeout", type=int, default=600, help="seconds per script")
    parser.add_argument("--log-directory", type=Path)
    parser.add_argument("--save-durations", action="store_true", help="update durations.list, which sets the start order")
    return parser.parse_args()


def main() -> int:
    options = parse_options()
    scripts = find_scripts()
    entries = read_list_entries(scripts)
    durations = read_durations(scripts)
    # Longest first, so that no long script runs alone at the end. One without a recorded duration may be the longest.
    names = sorted(select_names(options.names, scripts, entries), key=lambda name: (-durations.get(name, math.inf), name))
    if options.control:
        entries = {}
    options.log_directory = options.log_directory or Path(tempfile.mkdtemp(prefix="kivo-bug-logs-"))
    options.log_directory.mkdir(parents=True, exist_ok=True)
    # A shell starts background jobs with SIGINT ignored, and the scripts would inherit that.
    signal.signal(signal.SIGINT, signal.default_int_handler)
    with ThreadPoolExecutor(options.jobs) as pool:
        results = dict(zip(names, pool.map(lambda name: run_with_repetitions(name, scripts[name], entries.get(name), options), names)))
    if options.save_durations:
        write_durations(durations | {name: result.duration_seconds for name, result in results.items() if result.outcome != "ERROR"})
    counts = Counter(result.outcome for result in results.values())
    print(f"logs: {options.log_directory}")
    print(f"{counts['PASS']} of {len(names)} pass, {counts['FAIL']} fail, {counts['ERROR']} did not reach their assertion")
    exit_status = 0
    for name, result in sorted(results.items()):
        if mismatch := describe_mismatch(name, result.outcome, entries.get(name)):
            print(f"{mismatch} ({result.detail})" if result.detail else mismatch)
            exit_status = 1
        elif result.outcome == "PASS" and name in entries:
            print(f"passed, and is marked intermittent in {entries[name].list_name}.txt: {name}")
    return exit_status


if __name__ == "__main__":
    sys.exit(main())
