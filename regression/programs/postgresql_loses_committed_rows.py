"""PostgreSQL loses committed rows, because fsync on a new descriptor succeeds after an unreported loss.

Trigger: a backend commits a bulk load and stays connected. Then the mount's daemon is killed.
The checkpointer opens the table afterwards, as it does for each checkpoint. It needs the postgresql package.
Expected: that fsync fails, as on Linux since 4.17, and recovery replays the WAL. Actual: it succeeds, and rows are missing.
"""

import glob
import shutil
import subprocess
import time
from pathlib import Path

from devcluster import DevCluster, PromiseBroken, run_script

ROW_COUNT = 24000
PROGRAM_DIRECTORY = Path(sorted(glob.glob("/usr/lib/postgresql/*/bin"))[-1])
USER_PREFIX = ["env", "--chdir=/", "setpriv", "--reuid=postgres", "--regid=postgres", "--clear-groups"]


class Database:
    """A server with the default settings, which listens only on a socket in run_directory."""

    def __init__(self, cluster: DevCluster) -> None:
        self.cluster = cluster
        self.run_directory = cluster.scratch / "run"
        self.run_directory.mkdir()
        shutil.chown(self.run_directory, "postgres", "postgres")
        self.client_arguments = ["-h", str(self.run_directory), "-qAtX", "-v", "ON_ERROR_STOP=1"]
        self.run_program("initdb", "--no-sync", "-D", self.run_directory / "template")
        cluster.run_kivo("sync", self.run_directory / "template", cluster.east / "database")

    def run_program(self, name: str, *arguments: str | Path, check: bool = True) -> subprocess.CompletedProcess[str]:
        return self.cluster.run_command(*USER_PREFIX, PROGRAM_DIRECTORY / name, *arguments, check=check)

    def start_server(self, mount: Path) -> None:
        options = f"-c listen_addresses= -k {self.run_directory}"
        self.run_program("pg_ctl", "start", "-t", "100", "-D", mount / "database", "-l", self.run_directory / "log", "-o", options)

    def stop_server(self, mount: Path) -> None:
        self.run_program("pg_ctl", "stop", "-m", "immediate", "-D", mount / "database", check=False)

    def run_query(self, query: str, check: bool = True) -> subprocess.CompletedProcess[str]:
        return self.run_program("psql", *self.client_arguments, "-c", query, check=check)


def check(is_control: bool) -> None:
    with DevCluster("--shards", "4") as cluster:
        database = Database(cluster)
        database.start_server(cluster.east)
        session = subprocess.Popen(
            [*USER_PREFIX, PROGRAM_DIRECTORY / "psql", *database.client_arguments],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            text=True,
        )
        try:
            load = f"CREATE TABLE articles AS SELECT id, repeat('x', 1000) AS body FROM generate_series(1, {ROW_COUNT}) AS id;"
            print(load, "\n\\echo committed", file=session.stdin, flush=True)
            if session.stdout.readline() != "committed\n":
                raise RuntimeError("the load did not commit")
            if not is_control:
                cluster.inject_fault("kill", "east-0")
            time.sleep(6)
            checkpoint = database.run_query("CHECKPOINT", check=False)
            print("CHECKPOINT exited with", checkpoint.returncode, checkpoint.stderr)
            print("row count before the restart:", database.run_query("SELECT count(*) FROM articles", check=False).stdout.strip())
        finally:
            database.stop_server(cluster.east)
            session.kill()
        try:
            database.start_server(cluster.west)
            row_count = int(database.run_query("SELECT count(*) FROM articles").stdout)
        finally:
            database.stop_server(cluster.west)
            print((database.run_directory / "log").read_text())
        if row_count != ROW_COUNT:
            raise PromiseBroken(f"{ROW_COUNT} committed rows after recovery", f"{row_count}; CHECKPOINT exited with {checkpoint.returncode}")


run_script(check)
