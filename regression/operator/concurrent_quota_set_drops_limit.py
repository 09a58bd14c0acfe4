"""Trigger: `kivo quota set --size` and `kivo quota set --files` run at once on one tenant, in up to 10 rounds.
Promise (`kivo quota set --help`): a limit that is not given stays.
Expected: both limits are in effect after both commands have exited with 0.
With --control the commands run one after the other.
"""

import json
import subprocess

from devcluster import KIVO, DevCluster, PromiseBroken, run_script


def check(is_control: bool) -> None:
    with DevCluster("--shards", "4") as cluster:
        (cluster.east / "site").mkdir()
        cluster.run_kivo("quota", "set", "/site", "--size", "1GiB", "--files", "100")
        for index in range(2, 12):
            commands = []
            for limit in (["--size", f"{index}GiB"], ["--files", f"{100 * index}"]):
                commands.append(subprocess.Popen([KIVO, "quota", "set", "/site", *limit, "--config", cluster.directory / "admin.yaml"], stdout=subprocess.DEVNULL))
                if is_control:
                    commands[-1].wait()
            if any([command.wait() for command in commands]):
                raise PromiseBroken("two successful commands", "a failure")
            (row,) = json.loads(cluster.run_kivo("quota", "list", "--json").stdout)
            if (actual := (row["limit_bytes"], row["limit_files"])) != (expected := (index << 30, 100 * index)):
                raise PromiseBroken(f"the limits {expected}", f"{actual} after both commands had exited with 0")


run_script(check)
