"""A change by a revoked administrator applies after `kivo cert revoke` has returned.

Trigger: an administrator in east changes schedules in 14 loops, and east is cut off. Its certificate is revoked in the other regions, and the partition heals.
Expected: the revoked certificate changes nothing after the revocation has returned. The control has no partition.
With --two each region has two nodes.
"""

import subprocess
import sys
import threading
import time
from pathlib import Path

from devcluster import KIVO, DevCluster, PromiseBroken, run_script

LOOP_COUNT = 14


def check(is_control: bool) -> None:
    with DevCluster("--shards", "2", "--nodes-per-region", "2" if "--two" in sys.argv else "1") as cluster:
        configuration = Path(cluster.run_kivo("cert", "issue", "leaked", "--role", "admin", "--region", "east").stdout.strip())
        # The proxy of east's clients applies the faults of that region.
        settings = [line for line in configuration.read_text().splitlines() if not line.startswith("proxy:")]
        proxy = [line for line in (cluster.directory / "clients/east/client.yaml").read_text().splitlines() if line.startswith("proxy:")]
        configuration.write_text("\n".join([*settings, *proxy, ""]))
        stop, results = threading.Event(), []

        def change_schedule(index: int) -> None:
            hours = 1
            while not stop.is_set():
                hours += 1
                arguments = ["snapshot", "schedule", "set", f"schedule{index}", "--every", f"{hours}h", "--keep", "1", "--config", configuration]
                result = subprocess.run([KIVO, *arguments], capture_output=True, text=True)
                results.append((time.monotonic(), result.returncode))

        for index in range(LOOP_COUNT):
            threading.Thread(target=change_schedule, args=(index,), daemon=True).start()
        time.sleep(6)
        if not is_control:
            cluster.inject_fault("partition", "east")
        stop.set()
        cluster.run_kivo("cert", "revoke", "leaked")
        revocation_time = time.monotonic()

        def list_schedules() -> set[tuple[str, ...]]:
            return {tuple(line.split()[:3]) for line in cluster.run_kivo("snapshot", "schedule", "list").stdout.splitlines()}

        expected = list_schedules()
        cluster.inject_fault("heal", "all")
        time.sleep(8)
        print("exit statuses after the revocation:", [status for end_time, status in results if end_time > revocation_time])
        if changed := list_schedules() - expected:
            raise PromiseBroken("no change after the revocation", f"new schedules {sorted(changed)}")


run_script(check)
