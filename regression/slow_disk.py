"""Slows the disk of a running node. Needs strace."""

import subprocess
from pathlib import Path

from devcluster import DevCluster
from polling import wait_until


def delay_syncs(cluster: DevCluster, node_name: str, delay_microseconds: int) -> subprocess.Popen[bytes]:
    """Delays each fsync and fdatasync of the node, and returns the tracer once it has attached."""
    rows = [line.split() for line in cluster.run_kivo("dev", "list", "--dir", cluster.directory).stdout.splitlines()]
    process_id = next(row[2] for row in rows if row[:1] == [node_name])
    injection = f"inject=fsync,fdatasync:delay_exit={delay_microseconds}"
    tracer = subprocess.Popen(["strace", "-fqq", "-o", "/dev/null", "-e", "trace=fsync,fdatasync", "-e", injection, "-p", process_id])
    status_path = Path(f"/proc/{process_id}/status")
    wait_until(lambda: f"TracerPid:\t{tracer.pid}\n" in status_path.read_text(), f"strace has attached to {node_name}")
    return tracer
