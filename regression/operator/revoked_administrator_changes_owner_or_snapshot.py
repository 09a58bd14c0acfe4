"""A snapshot or an owner that a revoked administrator has asked for appears after `kivo cert revoke` has returned.

Trigger: an administrator in east creates snapshots and changes owners in loops, and east is cut off.
Its certificate is revoked in the other regions, and the partition heals.
Expected: the revoked certificate changes nothing after the revocation has returned. The control has no partition.
The partition must end before the commands time out, so the paths are those of a mount, which need no session of their own.
"""

import itertools
import json
import subprocess
import threading
import time
from collections.abc import Iterable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from devcluster import KIVO, DevCluster, PromiseBroken, run_script
from polling import wait_until

SNAPSHOT_LOOP_COUNT, OWNER_LOOP_COUNT = 32, 16


def check(is_control: bool) -> None:
    with DevCluster("--shards", "2") as cluster:
        configuration = Path(cluster.run_kivo("cert", "issue", "leaked", "--role", "admin", "--region", "east").stdout.strip())
        # The proxy of east's clients applies the faults of that region.
        settings = [line for line in configuration.read_text().splitlines() if not line.startswith("proxy:")]
        proxy = [line for line in (cluster.directory / "clients/east/client.yaml").read_text().splitlines() if line.startswith("proxy:")]
        configuration.write_text("\n".join([*settings, *proxy, ""]))
        directories = [f"{cluster.west}/directory{index}" for index in range(OWNER_LOOP_COUNT)]
        cluster.run_command("mkdir", *directories)
        stop, successes = threading.Event(), set()

        def run_commands(commands: Iterable[list[str]]) -> None:
            for arguments in itertools.takewhile(lambda _: not stop.is_set(), commands):
                if subprocess.run([KIVO, *arguments, "--config", configuration], capture_output=True).returncode == 0:
                    successes.add(arguments[0])

        def list_snapshot_commands(index: int) -> Iterable[list[str]]:
            return (["snapshot", "create", f"snapshot{index}-{number}"] for number in itertools.count())

        loops = [list_snapshot_commands(index) for index in range(SNAPSHOT_LOOP_COUNT)]
        loops += [itertools.cycle([["owner", "pin", directory, region] for region in ("west", "europe")]) for directory in directories]
        for commands in loops:
            threading.Thread(target=run_commands, args=(commands,), daemon=True).start()
        wait_until(lambda: successes == {"snapshot", "owner"}, "both kinds of command have succeeded")
        time.sleep(3)  # The loops drift apart, so that the fault meets each step of a command.
        if not is_control:
            cluster.inject_fault("partition", "east")
        stop.set()
        cluster.run_kivo("cert", "revoke", "leaked")

        def list_snapshots() -> set[str]:
            return {line.split()[0] for line in cluster.run_kivo("snapshot", "list").stdout.splitlines()}

        def get_owner(directory: str) -> str:
            report = json.loads(cluster.run_kivo("owner", directory, "--json").stdout)
            return f"{directory} in {report['home']}"

        def list_state() -> set[str]:
            with ThreadPoolExecutor(1 + len(directories)) as executor:
                snapshots = executor.submit(list_snapshots)
                return set(executor.map(get_owner, directories)) | snapshots.result()

        expected = list_state()
        cluster.inject_fault("heal", "all")
        time.sleep(8)
        if changed := list_state() - expected:
            raise PromiseBroken("no change after the revocation", str(sorted(changed)))


run_script(check)
