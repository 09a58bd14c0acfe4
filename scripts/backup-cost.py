#!/usr/bin/env python3
"""Times `kivo backup` on dev clusters of this machine, and prints each command's rate and peak memory. Requires FUSE.

The repository is an encrypted directory. A restore goes to a new cluster, and is compared with its source.
"""

import argparse
import concurrent.futures
import contextlib
import json
import os
import random
import subprocess
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path

MEBIBYTE = 1 << 20


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--kivo", type=Path, default=Path("bin/kivo"))
    parser.add_argument("--files", type=int, default=10_000_000, help="files of 16 bytes, among which the changes are made")
    parser.add_argument("--changes", type=int, default=1000)
    parser.add_argument("--small-files", type=int, default=300_000, help="files that are backed up and restored")
    parser.add_argument("--small-file-size", type=int, default=2048)
    parser.add_argument("--large-mib", type=int, default=4096, help="MiB in all large files, which are backed up and restored")
    parser.add_argument("--large-files", type=int, default=8)
    return parser.parse_args()


class Benchmark:
    def __init__(self, kivo: Path, directory: Path) -> None:
        self.kivo, self.directory = kivo.resolve(), directory
        self.run_kivo("backup", "new-key", directory / "key")

    def run_kivo(self, *arguments: object) -> bytes:
        result = subprocess.run([self.kivo, *map(str, arguments)], capture_output=True, check=False)
        if result.returncode != 0:
            raise RuntimeError(f"kivo {arguments} failed: {result.stderr[-1000:]!r}")
        return result.stdout

    @contextlib.contextmanager
    def start_cluster(self) -> Iterator[Path]:
        with tempfile.TemporaryDirectory(dir=self.directory) as name:
            self.run_kivo("dev", "up", "--detach", "--direct-in-region", "--dir", Path(name, "cluster"))
            try:
                yield Path(name, "cluster")
            finally:
                self.run_kivo("dev", "down", "--dir", Path(name, "cluster"))

    def time_command(self, label: str, amount: float, unit: str, cluster: Path, *arguments: object) -> None:
        environment = {"KIVO_CONFIG": str(cluster / "admin.yaml"), "KIVO_BACKUP_KEY": str(self.directory / "key")}
        start_time, (start_cpu_seconds, start_disk_size) = time.monotonic(), read_machine_usage()
        with subprocess.Popen([self.kivo, "backup", *map(str, arguments), "--quiet", "--json"], env=environment, stdout=subprocess.PIPE) as process:
            assert process.stdout
            output = process.stdout.read()
            _, status, usage = os.wait4(process.pid, 0)
        seconds, (cpu_seconds, disk_size) = time.monotonic() - start_time, read_machine_usage()
        if status != 0:
            raise RuntimeError(f"kivo backup {arguments} ended with wait status {status}")
        sent_size = json.loads(output).get("sent_bytes")
        print(f"{label}: {seconds:.1f} s, {amount / seconds:,.0f} {unit}/s, CPU {usage.ru_utime + usage.ru_stime:.1f} s",
              f"of {cpu_seconds - start_cpu_seconds:.0f} s, disk {(disk_size - start_disk_size) / seconds / 1e6:,.0f} MB/s,",
              f"peak {usage.ru_maxrss / 1024:.0f} MiB" + (f", sent {sent_size / MEBIBYTE:.1f} MiB" if sent_size else ""), flush=True)

    def time_load(self, command: str, amount: float, unit: str, cluster: Path, *arguments: object) -> None:
        """Prints the rate at which the cluster takes the same files without a backup, which bounds that of a restore."""
        start_time = time.monotonic()
        self.run_kivo(command, "--config", cluster / "admin.yaml", *arguments)
        print(f"{command}: {amount / (time.monotonic() - start_time):,.0f} {unit}/s", flush=True)

    def measure_changes(self, file_count: int, change_count: int) -> None:
        with self.start_cluster() as cluster:
            repository = f"--repository={cluster}/repository"
            self.run_kivo("populate", "--config", cluster / "admin.yaml", "--files", file_count, "/load")
            self.time_command(f"first backup of {file_count:,} files", file_count, "files", cluster, "create", repository)
            directories = sorted((cluster / "mnt/east-0/load").glob("*/*"))
            with concurrent.futures.ThreadPoolExecutor(32) as executor:
                list(executor.map(change_file, random.Random(1).choices(directories, k=change_count), range(change_count)))
            self.time_command(f"backup after {change_count:,} changes", change_count, "changes", cluster, "create", repository)
            self.time_command("prune", file_count, "files", cluster, "prune", repository, "--keep=1")
            self.time_command("verify", file_count, "files", cluster, "verify", repository)

    def measure_round_trip(self, label: str, amount: float, unit: str, source: Path, target: Path, tree: str) -> None:
        repository = f"--repository={source}/repository"
        self.time_command(f"backup of {label}", amount, unit, source, "create", repository)
        self.time_command(f"restore of {label}", amount, unit, target, "restore", repository, "latest", f"/{tree}")
        self.time_command("the same again, which compares", amount, unit, target, "restore", repository, "latest", f"/{tree}")
        differences = self.run_kivo("sync", "--compare-content", "--dry-run", "--quiet", source / "mnt/east-0" / tree, target / "mnt/east-0" / tree)
        if differences:
            raise RuntimeError(f"the restored tree differs: {differences[:1000]!r}")

    def measure_rates(self, arguments: argparse.Namespace) -> None:
        with self.start_cluster() as source, self.start_cluster() as target:
            count, size, large_mb = arguments.small_files, arguments.small_file_size, arguments.large_mib * MEBIBYTE / 1e6
            self.time_load("populate", count, "files", source, "--files", count, "--file-size", size, "/small")
            self.measure_round_trip(f"{count:,} files of {size} bytes", count, "files", source, target, "small")
            with tempfile.TemporaryDirectory(dir=self.directory) as name, concurrent.futures.ThreadPoolExecutor(8) as executor:
                paths = [Path(name, str(index)) for index in range(arguments.large_files)]
                list(executor.map(write_random_file, paths, [arguments.large_mib // arguments.large_files] * arguments.large_files))
                self.time_load("import", large_mb, "MB", source, "--skip-verification", name, "/large")
            self.measure_round_trip(f"{arguments.large_mib:,} MiB", large_mb, "MB", source, target, "large")


def read_machine_usage() -> tuple[float, int]:
    """Returns the CPU seconds that the whole machine has used, and the bytes that it has written to disks."""
    user, nice, system, _, _, interrupt, soft_interrupt = map(int, Path("/proc/stat").read_text().split()[1:8])
    counters = dict(line.split() for line in Path("/proc/vmstat").read_text().splitlines())
    return (user + nice + system + interrupt + soft_interrupt) / os.sysconf("SC_CLK_TCK"), int(counters["pgpgout"]) * 1024


def measure_disk(directory: Path, mebibyte_count: int) -> None:
    """Prints the rate of three writers that sync every 8 MiB. The three nodes of a cluster share it."""
    block = os.urandom(8 * MEBIBYTE)

    def write_blocks(_: int) -> None:
        with tempfile.TemporaryFile(dir=directory, buffering=0) as file:
            for _ in range(mebibyte_count // 8):
                file.write(block)
                os.fdatasync(file.fileno())

    start_time = time.monotonic()
    with concurrent.futures.ThreadPoolExecutor(3) as executor:
        list(executor.map(write_blocks, range(3)))
    print(f"disk: {3 * mebibyte_count * MEBIBYTE / 1e6 / (time.monotonic() - start_time):,.0f} MB/s", flush=True)


def write_random_file(path: Path, mebibyte_count: int) -> None:
    with path.open("wb") as file:
        for _ in range(mebibyte_count):
            file.write(os.urandom(MEBIBYTE))


def change_file(directory: Path, index: int) -> None:
    """Overwrites a file for an even index, and otherwise creates one."""
    name = random.Random(index).choice(os.listdir(directory)) if index % 2 == 0 else f"new-{index}"
    (directory / name).write_bytes(os.urandom(2048))


def main() -> None:
    arguments = parse_arguments()
    with tempfile.TemporaryDirectory(prefix="kivo-backup-cost-") as name:
        benchmark = Benchmark(arguments.kivo, Path(name))
        if arguments.files > 0:
            benchmark.measure_changes(arguments.files, arguments.changes)
        if arguments.small_files > 0:
            measure_disk(Path(name), arguments.large_mib // 2)
            benchmark.measure_rates(arguments)


if __name__ == "__main__":
    main()
