"""open(O_CREAT) of a lock file does not return while other mounts keep creating it, and blocks its whole directory on the mount.

Trigger: user 33 on two other mounts creates a lock file, holds it for 0.3 s and unlinks it. Root, hidden from the daemon of a
mount in europe, does the same; the mode admits it only by CAP_DAC_OVERRIDE. No fault.
Expected: each open, and a stat of another name in the directory, returns within 10 s. --control uses a mount that sees the caller.
With --other-user the daemon sees the caller, which is user 34 and must get EACCES or the file.
"""

import json
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from devcluster import DevCluster, PromiseBroken, run_script
from extra_mount import ExtraMount

CALLER_ROLE = "other_user" if "--other-user" in sys.argv else "root"
WORKER_SOURCE = """
import collections, contextlib, json, os, sys, time
path, role = sys.argv[1:]
os.setuid({"competitor": 33, "other_user": 34}.get(role, 0))
deadline, longest, outcomes = time.monotonic() + 45, 0, collections.Counter()
while (start := time.monotonic()) < deadline:
    try:
        if role == "bystander":
            os.path.exists(f"{path}.{start}")
        else:
            os.close(os.open(path, os.O_CREAT | os.O_WRONLY | (os.O_EXCL if role == "competitor" else 0), 0o644))
        outcome = "returned"
    except OSError as error:
        outcome = error.strerror
    outcomes[outcome] += 1
    longest = max(longest, time.monotonic() - start)
    if role == "competitor" and outcome != "returned":
        time.sleep(0.005)
        continue
    time.sleep(0.3)
    if role != "bystander":
        with contextlib.suppress(FileNotFoundError):
            os.unlink(path)
print(json.dumps([round(longest, 1), outcomes]))
"""


def check(is_control: bool) -> None:
    with DevCluster("--shards", "4") as cluster:
        mount = ExtraMount(cluster, is_hidden=not is_control and CALLER_ROLE == "root")
        mount.arguments[2] = cluster.directory / "clients" / "europe" / "client.yaml"
        with mount, ThreadPoolExecutor() as executor:
            (cluster.east / "run").mkdir()
            (cluster.east / "run").chmod(0o777)

            def run_worker(root: Path, role: str) -> list:
                return json.loads(subprocess.check_output(["python3", "-c", WORKER_SOURCE, root / "run" / "lock", role]))

            results = list(executor.map(run_worker, [mount.path, mount.path, cluster.east, cluster.west], [CALLER_ROLE, "bystander", "competitor", "competitor"]))
            print(results)
            if results[0][0] > 10 or results[1][0] > 10:
                raise PromiseBroken("each call within 10 s", f"an open of {results[0][0]} s and a stat of {results[1][0]} s")


run_script(check)
