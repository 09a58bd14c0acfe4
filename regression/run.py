#!/usr/bin/env python3
"""Runs regression scripts, each on its own cluster. The working directory must be the root of a Kivo checkout.

Exits with 1 if a script did not reach its assertion, or failed without being listed in expected_failures.txt.
"""

import argparse
import os
import signal
import subprocess
import sys
import tempfile
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

ROOT = Path(__file__).resolve().parent
OUTCOMES = {0: "PASS", 1: "FAIL"}


def select_scripts(names: list[str]) -> list[Path]:
    """Returns the scripts that names select by AREA, SCRIPT or AREA/SCRIPT, or all if names is empty."""
    scripts = sorted(path for path in ROOT.glob("*/*.py") if any(call in path.read_text() for call in ("run_script(", "runpy.run_path(")))
    if not names:
        return scripts
    selected: set[Path] = set()
    for name in names:
        name = name.removesuffix(".py")
        matches = [path for path in scripts if name in (path.parent.name, path.stem, get_script_name(path))]
        if not matches:
            sys.exit(f"no area or script is named {name!r}")
        selected.update(matches)
    return sorted(selected)


def get_script_name(script: Path) -> str:
    return f"{script.parent.name}/{script.stem}"


def read_expected_failures() -> set[str]:
    """Returns the scripts of open bugs. Many are races, so a listed script may also pass."""
    lines = (ROOT / "expected_failures.txt").read_text().splitlines()
    names = {line for line in lines if line and not line.startswith("#")}
    if unknown_names := names - {get_script_name(script) for script in select_scripts([])}:
        sys.exit(f"expected_failures.txt lists scripts that do not exist: {sorted(unknown_names)}")
    return names


def run_one_script(script: Path, options: argparse.Namespace) -> str:
    """Prints and returns PASS, FAIL or ERROR. ERROR means that the script did not reach its assertion."""
    log_path = options.log_directory / f"{script.parent.name}.{script.stem}.log"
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
    print(f"{outcome} {get_script_name(script)} ({time.monotonic() - start_time:.0f} s) {detail}", flush=True)
    return outcome


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("names", nargs="*", metavar="NAME", help="an area, a script or AREA/SCRIPT; default: all")
    parser.add_argument("--kivo", default="bin/kivo")
    parser.add_argument("--control", action="store_true", help="leave each trigger out; every script must pass")
    parser.add_argument("--jobs", type=int, default=8)
    parser.add_argument("--timeout", type=int, default=600, help="seconds per script")
    parser.add_argument("--log-directory", type=Path)
    options = parser.parse_args()
    scripts = select_scripts(options.names)
    expected_failures = set() if options.control else read_expected_failures()
    options.log_directory = options.log_directory or Path(tempfile.mkdtemp(prefix="kivo-bug-logs-"))
    options.log_directory.mkdir(parents=True, exist_ok=True)
    # A shell starts background jobs with SIGINT ignored, and the scripts would inherit that.
    signal.signal(signal.SIGINT, signal.default_int_handler)
    with ThreadPoolExecutor(options.jobs) as pool:
        outcomes = dict(zip(map(get_script_name, scripts), pool.map(lambda script: run_one_script(script, options), scripts)))
    counts = Counter(outcomes.values())
    print(f"logs: {options.log_directory}")
    print(f"{counts['PASS']} of {len(scripts)} pass, {counts['FAIL']} fail, {counts['ERROR']} did not reach their assertion")
    exit_status = 0
    for name, outcome in outcomes.items():
        if outcome == "PASS" and name in expected_failures:
            print(f"passed, but is listed in expected_failures.txt: {name}")
        elif outcome == "ERROR" or (outcome == "FAIL" and name not in expected_failures):
            print(f"unexpected {outcome}: {name}")
            exit_status = 1
    return exit_status


if __name__ == "__main__":
    sys.exit(main())
