"""A plain read of an unrelated file fails with EINTR while another process on the mount uses SQLite in WAL mode.

Trigger: a mount in another PID namespace, no fault. sqlite3, whose WAL index is a shared mapping, runs there and in west.
Others map nothing, and read a live log, or a file opened O_RDWR, with sha256sum, sed and PHP. Expected: the file's content.
Actual: "Interrupted system call". --control uses a rollback journal. --visible uses a mount that sees the callers.
"""

import subprocess
import sys
import threading
import time
from pathlib import Path

from devcluster import DevCluster, PromiseBroken, run_script
from extra_mount import mount_in_pid_namespace


def check(is_control: bool) -> None:
    with DevCluster("--shards", "4") as cluster, mount_in_pid_namespace(cluster) as mount:
        root = cluster.east if "--visible" in sys.argv else mount
        path = root / "text"
        path.write_text("".join(f"line {index}\n" for index in range(100_000)))
        (root / "log").write_text(path.read_text())
        commands = {
            "sha256sum": ["bash", "-c", 'sha256sum <> "$0"', path],
            "sed": ["bash", "-c", 'sed -n 99999p <> "$0"', path],
            "sed on a live log": ["sed", "-n", "99999p", root / "log"],
            "php on a live log": ["php", "-r", "echo min(strlen(file_get_contents($argv[1])), 1000000);", root / "log"],
            "php fgets": ["php", "-r", "$f = fopen($argv[1], 'r+'); for ($n = 0; fgets($f) !== false; $n++); echo $n;", path],
        }
        expected = {name: subprocess.check_output(command) for name, command in commands.items()}
        deadline, failures, runs = time.monotonic() + 25, {}, []

        def insert_rows(database: Path) -> None:
            statements = f"pragma journal_mode={'delete' if is_control else 'wal'}; create table if not exists t(x); insert into t values(1)"
            while time.monotonic() < deadline:
                subprocess.run(["sqlite3", "-cmd", ".timeout 9000", database, statements], capture_output=True)

        def append_lines() -> None:
            while time.monotonic() < deadline:
                with open(cluster.west / "log", "a") as log:
                    log.write("line\n")

        def read_file(name: str) -> None:
            while time.monotonic() < deadline:
                result = subprocess.run(commands[name], capture_output=True)
                runs.append(name)
                if result.returncode != 0 or result.stdout != expected[name]:
                    failures.setdefault(name, []).append((result.returncode, result.stdout[:40], result.stderr[-40:]))

        threads = [threading.Thread(target=insert_rows, args=[directory / f"{index}.db"]) for index in range(2) for directory in (root, cluster.west)]
        threads += [threading.Thread(target=read_file, args=[name]) for name in commands] + [threading.Thread(target=append_lines)]
        for thread in threads:
            thread.start()
        for thread in threads:
            thread.join()
        for name, results in failures.items():
            print(f"{name}: {len(results)} of {runs.count(name)}: {results[:2]}")
        if failures:
            raise PromiseBroken("every read to succeed", f"{sum(map(len, failures.values()))} failures in {len(runs)} runs")


run_script(check)
