"""Trigger: nodes lose power under load. Each data directory is a loop file system that is shut down without a log flush.
Expected: every acknowledged change is read back through restarted mounts, also with another region down, and the
cluster becomes healthy with a clean `kivo fsck` and `kivo node compare`. --control injects no fault.
Needs root, loop devices and mkfs.ext4 or mkfs.xfs. `--help` lists the scenarios; all of them take about 4 minutes.
"""

import argparse
import collections
import contextlib
import fcntl
import hashlib
import os
import random
import signal
import struct
import threading
import time
from pathlib import Path

from devcluster import DevCluster, PromiseBroken, run_script

REGIONS = ("east", "west", "europe")
FS_IOC_SHUTDOWN = 0x8004587D
SHUTDOWN_NO_LOG_FLUSH = 2
FILE_SIZES = (10, 3000, 5000, 16384, 16384, 70000, 70000, 250000, 300000, 1500000, 5000000)
MAX_FILES_PER_WORKER = 16


def log_message(message: str) -> None:
    print(time.strftime("%H:%M:%S"), message, flush=True)


class LoopDisk:
    """A file system in a sparse image file, mounted at mount_point."""

    def __init__(self, cluster: DevCluster, name: str, mount_point: Path, file_system: str) -> None:
        self.cluster, self.mount_point = cluster, mount_point
        self.image = cluster.scratch / f"{name}.img"
        self.options = "loop,discard" + (",commit=600,data=writeback" if file_system == "ext4" else "")
        with open(self.image, "wb") as image:
            image.truncate(4 << 30)
        cluster.run_command(f"mkfs.{file_system}", "-q", self.image)

    def mount_disk(self) -> None:
        self.mount_point.mkdir(exist_ok=True)
        self.cluster.run_command("mount", "-o", self.options, self.image, self.mount_point)

    def unmount_disk(self) -> None:
        for _ in range(100):
            if f" {self.mount_point} " not in Path("/proc/mounts").read_text():
                break
            if self.cluster.run_command("umount", self.mount_point, check=False).returncode:
                time.sleep(0.1)
        # Another mount namespace can hold a copy of the mount, and so the old superblock.
        for _ in range(600):
            if not self.cluster.run_command("losetup", "-j", self.image).stdout:
                return
            time.sleep(0.1)
        raise RuntimeError(f"{self.image} is still attached to a loop device")

    def discard_unsynced_data(self) -> None:
        descriptor = os.open(self.mount_point, os.O_RDONLY)
        fcntl.ioctl(descriptor, FS_IOC_SHUTDOWN, struct.pack("I", SHUTDOWN_NO_LOG_FLUSH))
        os.close(descriptor)

    def set_frozen(self, is_frozen: bool) -> None:
        self.cluster.run_command("fsfreeze", "-f" if is_frozen else "-u", self.mount_point, check=is_frozen)


class PowerCluster(DevCluster):
    """A dev cluster with one LoopDisk per node."""

    def __init__(self, file_system: str, *flags: str) -> None:
        super().__init__(*flags)
        self.file_system = file_system
        self.disks: dict[str, LoopDisk] = {}

    def __enter__(self) -> "PowerCluster":
        super().__enter__()
        try:
            self.check_disk_discards_data()
            self.inject_fault("stop", "all")
            for node in sorted((self.directory / "nodes").iterdir()):
                (node / "data").rename(node / "initial")
                self.disks[node.name] = LoopDisk(self, node.name, node / "data", self.file_system)
                self.disks[node.name].mount_disk()
                self.run_command("cp", "-a", f"{node}/initial/.", node / "data")
                self.run_command("sync", "-f", node / "data")
            self.inject_fault("start", "all")
            self.wait_until_healthy()
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *exception: object) -> None:
        try:
            for disk in self.disks.values():
                disk.set_frozen(False) if disk.mount_point.is_mount() else None
            self.run_kivo("dev", "down", "--dir", self.directory, check=False)
            for disk in self.disks.values():
                disk.unmount_disk()
        finally:
            super().__exit__()

    def check_disk_discards_data(self) -> None:
        disk = LoopDisk(self, "probe", self.scratch / "probe", self.file_system)
        disk.mount_disk()
        try:
            with open(disk.mount_point / "file", "wb", buffering=0) as file:
                file.write(b"synced")
                os.fsync(file.fileno())
                os.pwrite(file.fileno(), b"not synced", 0)
            (disk.mount_point / "file").rename(disk.mount_point / "renamed")
            disk.discard_unsynced_data()
            disk.unmount_disk()
            disk.mount_disk()
            if (disk.mount_point / "file").read_bytes() != b"synced":
                raise RuntimeError("the file system kept an unsynced write")
        finally:
            disk.unmount_disk()
            disk.image.unlink()

    def get_nodes(self, *regions: str) -> list[str]:
        return [name for name in self.disks if name.split("-")[0] in regions]

    def get_process_ids(self) -> dict[str, int]:
        rows = [line.split() for line in self.run_kivo("dev", "list", "--dir", self.directory).stdout.splitlines()]
        return {row[0]: int(row[2]) for row in rows if len(row) > 2 and row[2].isdigit() and int(row[2]) > 1}

    def cut_power(self, nodes: list[str]) -> None:
        """Stops the processes first, so that none observes or reports an I/O error."""
        process_ids = self.get_process_ids()
        for node in nodes:
            if node in process_ids:
                with contextlib.suppress(ProcessLookupError):
                    os.kill(process_ids[node], signal.SIGSTOP)
        for node in nodes:
            self.disks[node].discard_unsynced_data()
        for node in nodes:
            self.inject_fault("kill", node)
            self.disks[node].unmount_disk()
            self.disks[node].mount_disk()

    def start_nodes(self, nodes: list[str]) -> None:
        for node in ["all"] if len(nodes) == len(self.disks) else nodes:
            result = self.run_kivo("dev", "fault", "start", node, "--dir", self.directory, check=False)
            if result.returncode:
                raise PromiseBroken(f"{node} to start", result.stderr[-600:])

    def wait_until_healthy(self) -> None:
        result = self.run_kivo("status", "--wait-healthy", "90s", check=False)
        if result.returncode:
            raise PromiseBroken("a healthy cluster within 90 s", result.stdout + result.stderr)


def get_digest(content: bytes | None) -> str:
    return "absent" if content is None else f"{len(content)}:{hashlib.sha1(content).hexdigest()[:12]}"


class Worker(threading.Thread):
    """Changes its own files. A file is no longer checked once a call on it has failed."""

    def __init__(self, mount: Path, index: int, seed: int) -> None:
        super().__init__(daemon=True)
        self.mount, self.index = mount, index
        self.random = random.Random(seed * 1000 + index)
        self.contents: dict[str, bytes] = {}
        self.permanent_digests: dict[str, str] = {}
        self.removed_names: collections.deque[str] = collections.deque(maxlen=20)
        self.counts: collections.Counter[str] = collections.Counter()
        self.is_enabled, self.operation_lock = threading.Event(), threading.Lock()
        self.name_count, self.max_duration = 0, 0.0

    def make_name(self) -> str:
        self.name_count += 1
        return f"{self.random.choice((self.mount.name, 'shared-0', 'shared-1'))}/{self.index}-{self.name_count}"

    def make_content(self, size: int) -> bytes:
        return (self.random.randbytes(4099) * (size // 4099 + 1))[:size]

    def write_file(self, name: str, flags: int, data: bytes, offset: int = 0) -> None:
        descriptor = os.open(self.mount / name, os.O_WRONLY | flags)
        try:
            if os.pwrite(descriptor, data, offset) != len(data):
                raise OSError(0, "short write")
            if self.random.random() < 0.5:
                os.fsync(descriptor)
        finally:
            os.close(descriptor)

    def run_operation(self) -> None:
        data = self.make_content(self.random.choice(FILE_SIZES))
        kind = self.random.choice(("keep", "replace", "overwrite", "append", "truncate", "rename", "unlink"))
        if kind == "keep":
            name = self.make_name()
            self.write_file(name, os.O_CREAT, data[:20000])
            self.permanent_digests[name] = get_digest(data[:20000])
            return
        if len(self.contents) < MAX_FILES_PER_WORKER:
            name = self.make_name()
            self.write_file(name, os.O_CREAT | self.random.choice((0, os.O_EXCL)), data)
            self.contents[name] = data
            return
        name = self.random.choice(list(self.contents))
        content = self.contents.pop(name)
        offset = self.random.randrange(len(content) + 1)
        if kind == "replace":
            temporary_name = self.make_name()
            self.write_file(temporary_name, os.O_CREAT, data)
            os.rename(self.mount / temporary_name, self.mount / name)
            self.contents[name] = data
            self.removed_names.append(temporary_name)
        elif kind == "overwrite":
            self.write_file(name, 0, data[:300000], offset)
            self.contents[name] = content[:offset] + data[:300000] + content[offset + len(data[:300000]) :]
        elif kind == "append":
            self.write_file(name, os.O_APPEND, data[:70000])
            self.contents[name] = content + data[:70000]
        elif kind == "truncate":
            os.truncate(self.mount / name, offset)
            self.contents[name] = content[:offset]
        elif kind == "rename":
            new_name = self.make_name()
            os.rename(self.mount / name, self.mount / new_name)
            self.contents[new_name] = content
            self.removed_names.append(name)
        else:
            os.unlink(self.mount / name)
            self.removed_names.append(name)

    def run(self) -> None:
        while self.is_enabled.wait():
            with self.operation_lock:
                if not self.is_enabled.is_set():
                    continue
                start_time = time.monotonic()
                try:
                    self.run_operation()
                    self.counts["acknowledged"] += 1
                except OSError as error:
                    self.counts[str(error.strerror)] += 1
                    time.sleep(1)
                self.max_duration = max(self.max_duration, time.monotonic() - start_time)


class Load:
    def __init__(self, cluster: PowerCluster, seed: int, workers_per_region: int) -> None:
        self.cluster = cluster
        for name in ("shared-0", "shared-1", *(f"{region}-0" for region in REGIONS)):
            (cluster.east / name).mkdir()
        mounts = [cluster.east, cluster.west, cluster.europe] * workers_per_region
        self.workers = [Worker(mount, index, seed) for index, mount in enumerate(mounts)]
        for worker in self.workers:
            worker.start()

    def set_enabled(self, is_enabled: bool) -> None:
        for worker in self.workers:
            worker.is_enabled.set() if is_enabled else worker.is_enabled.clear()

    def verify_files(self, region: str) -> None:
        """Waits for the calls in progress, and reads every file through the restarted mount of region."""
        self.set_enabled(False)
        expected: dict[str, str] = {}
        deadline = time.monotonic() + 75
        for worker in self.workers:
            if not worker.operation_lock.acquire(timeout=max(deadline - time.monotonic(), 0.1)):
                status = self.cluster.run_kivo("status", check=False).stdout
                raise PromiseBroken(f"calls on {worker.mount.name} to return within 75 s", f"a hang\n{status}")
            worker.operation_lock.release()
            expected |= {name: get_digest(content) for name, content in worker.contents.items()}
            expected |= worker.permanent_digests | dict.fromkeys(worker.removed_names, get_digest(None))
        self.cluster.inject_fault("stop", f"{region}-0")
        self.cluster.inject_fault("start", f"{region}-0")
        actual: dict[str, str] = {}

        def read_files(names: list[str]) -> None:
            for name in names:
                try:
                    actual[name] = get_digest((self.cluster.get_mount(f"{region}-0") / name).read_bytes())
                except FileNotFoundError:
                    actual[name] = get_digest(None)
                except OSError as error:
                    actual[name] = str(error.strerror)

        readers = [threading.Thread(target=read_files, args=(list(expected)[i::48],), daemon=True) for i in range(48)]
        deadline = time.monotonic() + 90
        for reader in readers:
            reader.start()
        for reader in readers:
            reader.join(max(deadline - time.monotonic(), 0))
        differences = [(name, digest, actual.get(name)) for name, digest in expected.items() if actual.get(name) != digest]
        counts = sum((worker.counts for worker in self.workers), collections.Counter())
        duration = max(worker.max_duration for worker in self.workers)
        log_message(f"  {len(expected)} names read in {region}; operations: {dict(counts)}; longest {duration:.1f} s")
        for worker in self.workers:
            worker.max_duration = 0
        if differences:
            raise PromiseBroken("all saved files", f"{len(differences)} of (name, expected, actual): {differences[:8]}")
        if counts[os.strerror(2)]:
            raise PromiseBroken("every saved file to exist", "ENOENT during the load")


# Each scenario starts under load with a healthy cluster. It ends with at least the first two regions running.
def cut_one_node(cluster: PowerCluster, load: Load, regions: list[str]) -> None:
    node = random.choice(cluster.get_nodes(regions[0]))
    cluster.cut_power([node])
    cluster.start_nodes([node])
    time.sleep(1)


def cut_all_start_two(cluster: PowerCluster, load: Load, regions: list[str]) -> None:
    cluster.cut_power(cluster.get_nodes(*regions))
    load.set_enabled(False)
    cluster.start_nodes(cluster.get_nodes(*regions[:2]))


def cut_two_in_turn(cluster: PowerCluster, load: Load, regions: list[str]) -> None:
    cluster.cut_power(cluster.get_nodes(regions[0]))
    time.sleep(random.uniform(0, 6))
    cluster.start_nodes(cluster.get_nodes(regions[0]))
    time.sleep(random.uniform(0, 1))
    cluster.cut_power(cluster.get_nodes(regions[2]))


def cut_both_survivors(cluster: PowerCluster, load: Load, regions: list[str]) -> None:
    cluster.cut_power(cluster.get_nodes(regions[2]))
    time.sleep(random.uniform(5, 8))
    cluster.cut_power(cluster.get_nodes(*regions[:2]))
    load.set_enabled(False)
    cluster.start_nodes(cluster.get_nodes(*regions[:2]))


def cut_during_start(cluster: PowerCluster, load: Load, regions: list[str]) -> None:
    for _ in range(4):
        cluster.cut_power(cluster.get_nodes(*regions))
        cluster.start_nodes(cluster.get_nodes(*regions))
        time.sleep(random.choice((0, 0.1, 0.5, 1.5)) * random.random())


def cut_during_rebuild(cluster: PowerCluster, load: Load, regions: list[str]) -> None:
    """Empties one disk, and cuts the power while its node receives snapshots and chunks."""
    node = random.choice(cluster.get_nodes(regions[0]))
    cluster.cut_power([node])
    cluster.run_command("find", cluster.disks[node].mount_point, "-mindepth", "1", "-delete")
    cluster.start_nodes([node])
    for _ in range(3):
        time.sleep(random.uniform(0.1, 2))
        cluster.cut_power([node])
        cluster.start_nodes([node])


def cut_during_compaction(cluster: PowerCluster, load: Load, regions: list[str]) -> None:
    """Segments are compacted 5 s after their last deletion, which follows the last change by about 2 s."""
    load.set_enabled(False)
    time.sleep(random.uniform(5, 9))
    cut_all_start_two(cluster, load, regions)


def cut_all_lose_disk(cluster: PowerCluster, load: Load, regions: list[str]) -> None:
    cluster.cut_power(cluster.get_nodes(*regions))
    load.set_enabled(False)
    for node in cluster.get_nodes(regions[2]):
        cluster.run_command("find", cluster.disks[node].mount_point, "-mindepth", "1", "-delete")
    cluster.start_nodes(cluster.get_nodes(*regions))


def fail_syncs(cluster: PowerCluster, load: Load, regions: list[str]) -> None:
    """Shuts the file systems down under running nodes, so that their writes and syncs fail with EIO."""
    nodes = cluster.get_nodes(*regions)
    for node in nodes:
        cluster.disks[node].discard_unsynced_data()
    time.sleep(1)
    load.set_enabled(False)
    for node in nodes:
        cluster.inject_fault("kill", node)
        cluster.disks[node].unmount_disk()
        cluster.disks[node].mount_disk()
    cluster.start_nodes(nodes)


def freeze_one_region(cluster: PowerCluster, load: Load, regions: list[str]) -> None:
    nodes = cluster.get_nodes(regions[0])
    for node in nodes:
        cluster.disks[node].set_frozen(True)
    time.sleep(12)
    load.verify_files(random.choice(regions))
    for node in nodes:
        cluster.disks[node].set_frozen(False)
    cluster.cut_power(nodes)
    cluster.start_nodes(nodes)


SCENARIOS = {
    function.__name__: function
    for function in (
        cut_one_node, cut_all_start_two, cut_two_in_turn, cut_both_survivors, cut_during_start, cut_during_compaction,
        fail_syncs, freeze_one_region, cut_all_lose_disk, cut_during_rebuild,
    )
}  # fmt: skip


def check(is_control: bool) -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--control", action="store_true")
    parser.add_argument("--file-system", choices=("ext4", "xfs"), default="ext4")
    parser.add_argument("--nodes-per-region", default="1")
    parser.add_argument("--workers-per-region", type=int, default=6)
    parser.add_argument("--rounds", type=int, default=1)
    parser.add_argument("--seed", type=int, default=random.randrange(10**6))
    parser.add_argument("--scenarios", nargs="+", choices=SCENARIOS, default=list(SCENARIOS))
    options = parser.parse_args()
    random.seed(options.seed)
    with PowerCluster(options.file_system, "--shards", "4", "--nodes-per-region", options.nodes_per_region) as cluster:
        log_message(f"seed {options.seed}, directory {cluster.directory}")
        load = Load(cluster, options.seed, options.workers_per_region)
        for name in options.scenarios * options.rounds:
            regions = random.sample(REGIONS, 3)
            log_message(f"{name} {regions}")
            load.set_enabled(True)
            time.sleep(random.uniform(3, 6))
            if not is_control:
                SCENARIOS[name](cluster, load, regions)
            load.verify_files(regions[0])
            cluster.start_nodes(cluster.get_nodes(*REGIONS))
            cluster.wait_until_healthy()
        for arguments in (*(("fsck", "--region", region) for region in REGIONS), ("node", "compare")):
            result = cluster.run_kivo(*arguments, check=False)
            if result.returncode:
                raise PromiseBroken(f"kivo {' '.join(arguments)} to succeed", result.stdout + result.stderr)


if __name__ == "__main__":
    run_script(check)
