"""open(O_CREAT) fails with ESTALE if the daemon cannot see the caller, and a supplementary group or a capability admits it.

Trigger: two mounts create and unlink one lock file. Its mode admits the hidden caller, root, only by CAP_DAC_OVERRIDE.
Expected: every open succeeds. Actual: ESTALE after two lost races. --control uses a mount that sees the caller.
"""

import subprocess
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from devcluster import DevCluster, PromiseBroken, run_script
from extra_mount import ExtraMount

WORKER_SOURCE = """
import contextlib, os, sys, time
os.setuid(int(sys.argv[2]))
deadline = time.monotonic() + 40
while time.monotonic() < deadline:
    try:
        os.close(os.open(sys.argv[1], os.O_CREAT | os.O_WRONLY, 0o644))
        print("opened")
    except OSError as error:
        print(error.strerror)
    with contextlib.suppress(FileNotFoundError):
        os.unlink(sys.argv[1])
"""


def check(is_control: bool) -> None:
    with DevCluster("--shards", "4") as cluster, ExtraMount(cluster, is_hidden=True) as mount, ThreadPoolExecutor() as executor:
        (cluster.east / "run").mkdir()
        (cluster.east / "run").chmod(0o777)

        def run_worker(root: Path, user_id: int) -> list[str]:
            return subprocess.check_output(["python3", "-c", WORKER_SOURCE, root / "run" / "lock", str(user_id)], text=True).splitlines()

        outcomes, *_ = executor.map(run_worker, [cluster.europe if is_control else mount.path, cluster.east, cluster.west], [0, 33, 33])
        if errors := [outcome for outcome in outcomes if outcome != "opened"]:
            raise PromiseBroken("no failed open", f"{len(errors)} of {len(outcomes)}: {set(errors)}")


run_script(check)
