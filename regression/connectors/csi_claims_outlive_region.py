"""Trigger: the region of the driver, which also leads the logs, fails while a claim with an enforced size is in use.
Expected: the claim fills up to its size, has its own statistics and can be expanded; another claim can be created, and the first
deleted; fsck is clean once the region is back. The control keeps every region up.
"""

import json
import subprocess
from collections.abc import Callable
from contextlib import ExitStack
from pathlib import Path

from csi_driver import run_driver
from devcluster import DevCluster, run_script
from polling import poll_until
from tenant_mounts import BLOCK, LIMIT, fill_tenant, require_equal

CallDriver = Callable[..., subprocess.CompletedProcess[str]]


def require_statistics(call_driver: CallDriver, volume: str, target: Path, used_size: int, total_size: int) -> None:
    def get_statistics() -> str:
        return call_driver("stats", volume, target, check=False).stdout

    expected = f"{used_size}/{total_size}"
    if not poll_until(lambda: get_statistics() == expected, timeout=90):
        require_equal(f"the usage of {volume}", expected, get_statistics())


def check(is_control: bool) -> None:
    with DevCluster() as cluster, run_driver(cluster, "110s", manages_tenants=True) as call_driver, ExitStack() as mounts:

        def publish_claim(name: str) -> tuple[str, Path]:
            volume, target = call_driver("create", name, str(LIMIT)).stdout, cluster.scratch / name
            mounts.callback(cluster.run_command, "umount", "--lazy", target, check=False)
            call_driver("publish", volume, target)
            return volume, target

        first, first_target = publish_claim("first")
        (first_target / "early").write_bytes(BLOCK)
        if not is_control:
            cluster.inject_fault("kill", "east")
        require_equal("the accepted size", LIMIT - len(BLOCK), fill_tenant(first_target / "late"))
        require_statistics(call_driver, first, first_target, LIMIT, LIMIT)
        call_driver("expand", first, str(2 * LIMIT))
        require_statistics(call_driver, first, first_target, LIMIT, 2 * LIMIT)
        require_equal("the accepted size after the expansion", LIMIT, fill_tenant(first_target / "expanded"))

        second, second_target = publish_claim("second")
        (second_target / "file").write_bytes(BLOCK)
        require_statistics(call_driver, second, second_target, len(BLOCK), LIMIT)
        call_driver("unpublish", first, first_target)
        call_driver("delete", first)

        if not is_control:
            cluster.inject_fault("start", "east")
        cluster.run_kivo("status", "--wait-healthy", "2m", timeout=150)
        rows = json.loads(cluster.run_kivo("quota", "list", "--json").stdout)
        require_equal("the list of tenants", [(second, len(BLOCK))], [(row["path"], row["used_bytes"]) for row in rows])
        call_driver("unpublish", second, second_target)
        require_equal("the exit status of fsck", 0, cluster.run_kivo("fsck", check=False).returncode)


run_script(check)
