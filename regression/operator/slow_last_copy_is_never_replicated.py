"""Trigger: two nodes that share placement groups die. The third has over 1,000 small chunks, and each read of its segment files takes 150 ms.
Expected (runbook, "A node is down"): the intact last copies are replicated again, and `kivo node remove` finishes.
Actual: a Verify call of 1,024 chunks exceeds its 30 s timeout, so all chunks count as missing. Every later check starts over.
The control delays no read. With --damaged, the last copies are corrupted instead, and the groups must stay. The script needs strace.
"""

import json
import os
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress
from pathlib import Path

from devcluster import DevCluster, PromiseBroken, run_script

IS_DAMAGED = "--damaged" in sys.argv
LOST_NODES, SURVIVOR = ("east-node-2", "west-node-2"), "europe-node-2"
FILE_COUNT, FILE_SIZE = 300 if IS_DAMAGED else 3600, 20 << 10
READ_DELAY_MICROSECONDS = 150_000
RELEASE_TIMEOUT = 40 if IS_DAMAGED else int(os.environ.get("RELEASE_TIMEOUT", 100))


def find_server_pid(cluster: DevCluster, node: str) -> str:
    for path in Path("/proc").glob("[0-9]*/cmdline"):
        with suppress(OSError):
            if bytes(cluster.directory / "nodes" / node / "node.yaml") in path.read_bytes():
                return path.parent.name
    raise RuntimeError(f"{node} has no process")


def check(is_control: bool) -> None:
    with DevCluster("--shards", "1", "--nodes-per-region", "3") as cluster, ExitStack() as cleanup:

        def write_files(writer: int) -> None:
            directory = cluster.east / f"writer-{writer}"
            directory.mkdir()
            for index in range(FILE_COUNT // 60):
                (directory / str(index)).write_bytes(os.urandom(FILE_SIZE))

        def count_lost_groups() -> int:
            nodes = json.loads(cluster.run_kivo("node", "list", "--json").stdout)
            return sum(node["placement_groups"] for node in nodes if node["name"] in LOST_NODES)

        with ThreadPoolExecutor(60) as pool:
            list(pool.map(write_files, range(60)))
        cluster.run_kivo("status", "--wait-healthy", "60s")
        segments = list((cluster.directory / "nodes" / SURVIVOR / "data").rglob("*.segment"))
        print(*(line for line in cluster.run_kivo("status").stdout.splitlines() if line.startswith(SURVIVOR)))
        if IS_DAMAGED and not is_control:
            for segment in segments:
                with segment.open("r+b") as file:
                    file.seek(5000)
                    file.write(os.urandom(100))
        elif not is_control:
            tracer = subprocess.Popen([
                "strace", "-f", "-qq", "-o", os.devnull, "-p", find_server_pid(cluster, SURVIVOR), "-e", "trace=pread64",
                "-e", f"inject=pread64:delay_enter={READ_DELAY_MICROSECONDS}", *(f"--trace-path={segment}" for segment in segments),
            ])
            cleanup.callback(tracer.terminate)
        cluster.run_kivo("node", "out-timeout", "10s")
        for node in LOST_NODES:
            cluster.inject_fault("kill", node)
        start = time.monotonic()
        while (group_count := count_lost_groups()) and time.monotonic() - start < RELEASE_TIMEOUT:
            time.sleep(2)
        print(f"{group_count} memberships on lost nodes after {time.monotonic() - start:.0f} s")
        for log in cluster.directory.rglob("*.log"):
            if "data" not in log.relative_to(cluster.directory).parts:
                print(*(line for line in log.open(errors="replace") if "stay on lost nodes" in line), end="")
        if IS_DAMAGED and not is_control:
            if not group_count:
                raise PromiseBroken("that a group with a damaged last copy stays", "the release of all groups")
            return
        if group_count:
            report = json.loads(cluster.run_kivo("fsck", "--json", check=False).stdout)
            actual = f"{report['degraded_chunk_count']} degraded chunks after {RELEASE_TIMEOUT} s; fsck finds {report['problem_count']} problems"
            raise PromiseBroken("that intact last copies are replicated again", actual)
        for node in LOST_NODES:
            cluster.run_kivo("node", "remove", node)
        report = json.loads(cluster.run_kivo("fsck", "--json").stdout)
        print(f"removed after {time.monotonic() - start:.0f} s, with {report['degraded_chunk_count']} degraded chunks")


run_script(check)
