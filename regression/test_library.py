"""Tests of the runner and the library. They start no cluster."""

import shutil
import socket
import subprocess
import sys
import tempfile
import unittest
from pathlib import Path

from polling import poll_until, wait_until
from ports import reserve_port
from run import LISTED_RUN_COUNT, ROOT

# Logs its name, and ends with the outcome that has the index of this run, or with the last one.
SCRIPT_TEMPLATE = """
from pathlib import Path
from devcluster import PromiseBroken, run_script

def check(is_control):
    with open("runs", "a") as log:
        print(Path(__file__).stem, file=log)
    outcomes = {outcomes!r}
    outcome = outcomes[min(Path("runs").read_text().split().count(Path(__file__).stem), len(outcomes)) - 1]
    if outcome != "PASS":
        raise PromiseBroken("1", "2") if outcome == "FAIL" else RuntimeError()

run_script(check)
"""


class RunnerTest(unittest.TestCase):
    def run_runner(self, scripts: dict[str, list[str]], *flags: str, **file_contents: str) -> tuple[int, list[str], str]:
        """Returns the exit status, the names of the scripts in the order of their runs, and the output."""
        self.directory = Path(self.enterContext(tempfile.TemporaryDirectory()))
        for name in ("run.py", "devcluster.py", "polling.py"):
            shutil.copy(ROOT / name, self.directory)
        for name in ("expected_failures.txt", "limits.txt", "full_size.txt", "durations.list"):
            (self.directory / name).write_text(file_contents.get(Path(name).stem, ""))
        (self.directory / "runs").touch()
        (self.directory / "area").mkdir()
        for name, outcomes in scripts.items():
            (self.directory / "area" / f"{name}.py").write_text(SCRIPT_TEMPLATE.format(outcomes=outcomes))
        arguments = [sys.executable, "run.py", "--jobs", "1", "--log-directory", "logs", *flags]
        process = subprocess.run(arguments, cwd=self.directory, capture_output=True, text=True)
        return process.returncode, (self.directory / "runs").read_text().split(), process.stdout + process.stderr

    def test_full_size_script_runs_only_on_request_and_must_pass(self) -> None:
        scripts = {"a": ["FAIL"], "b": ["PASS"]}
        self.assertEqual(self.run_runner(scripts, full_size="area/a")[:2], (0, ["b"]))
        self.assertEqual(self.run_runner(scripts, "full_size", full_size="area/a")[:2], (1, ["a"]))
        self.assertEqual(self.run_runner(scripts, full_size="area/c")[:2], (1, []))

    def test_exit_status_and_run_count(self) -> None:
        for entry, outcomes, expected_status, expected_run_count in [
            ("", ["PASS"], 0, 1),
            ("", ["FAIL", "PASS"], 1, 1),
            ("", ["ERROR", "PASS"], 1, 1),
            ("area/a", ["FAIL"], 0, 1),
            ("area/a", ["PASS", "PASS", "FAIL"], 0, 3),
            ("area/a", ["PASS"], 1, LISTED_RUN_COUNT),
            ("area/a", ["PASS", "ERROR", "FAIL"], 1, 2),
            ("area/a slow", ["ERROR"], 0, 0),
            ("area/a intermittent", ["PASS"], 0, 1),
            ("area/a intermittent", ["FAIL"], 0, 1),
            ("area/a intermittent", ["ERROR"], 1, 1),
        ]:
            for list_name in ("expected_failures", "limits"):
                with self.subTest(list_name=list_name, entry=entry, outcomes=outcomes):
                    status, runs, _ = self.run_runner({"a": outcomes}, **{list_name: entry})
                    self.assertEqual((status, len(runs)), (expected_status, expected_run_count))

    def test_control_of_listed_script_must_pass(self) -> None:
        self.assertEqual(self.run_runner({"a": ["FAIL"]}, "--control", limits="area/a")[:2], (1, ["a"]))
        self.assertEqual(self.run_runner({"a": ["PASS"], "b": ["FAIL"]}, "--control", "limits", limits="area/a")[:2], (0, ["a"]))

    def test_invalid_list_runs_nothing(self) -> None:
        for file_contents, expected_message in [
            ({"limits": "area/absent"}, "not a script"),
            ({"limits": "area/a", "expected_failures": "area/a"}, "already lists"),
            ({"expected_failures": "area/a flaky"}, "expected no mark"),
        ]:
            with self.subTest(file_contents):
                status, runs, output = self.run_runner({"a": ["FAIL"]}, **file_contents)
                self.assertEqual((status, runs), (1, []))
                self.assertIn(expected_message, output)

    def test_longest_script_starts_first(self) -> None:
        scripts = {name: ["PASS"] for name in "abc"}
        status, runs, _ = self.run_runner(scripts, "--save-durations", durations="area/a 9\narea/b 10\narea/deleted 99")
        self.assertEqual((status, runs), (0, ["c", "b", "a"]))
        rows = (self.directory / "durations.list").read_text().splitlines()[1:]
        self.assertEqual([row.split()[0] for row in rows], ["area/a", "area/b", "area/c"])


class LibraryTest(unittest.TestCase):
    def test_wait_until_returns_first_true_result(self) -> None:
        self.assertEqual(wait_until(iter([0, None, 7, 8]).__next__, "a result is true", interval=0), 7)

    def test_timeout(self) -> None:
        self.assertEqual(poll_until(list, timeout=0.01), [])
        with self.assertRaisesRegex(RuntimeError, "the list has an element"):
            wait_until(list, "the list has an element", timeout=0.01)

    def test_reserved_port_accepts_server_and_stays_reserved(self) -> None:
        address = ("127.0.0.1", reserve_port())
        for _ in range(2):
            with socket.socket() as other_socket, self.assertRaises(OSError):
                other_socket.bind(address)
            with self.assertRaises(ConnectionRefusedError):
                socket.create_connection(address)
            with socket.create_server(address):
                socket.create_connection(address).close()
