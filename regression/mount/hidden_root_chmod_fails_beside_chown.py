"""chmod and utimes by path fail with EPERM for root, if the daemon cannot see it and another mount gives the file away.

Trigger: for each of 40 files of root, another mount calls chown once while hidden root calls chmod or utimes; no fault.
Expected: no error. --control uses a mount that sees the caller.
"""

import os
import time
from concurrent.futures import ThreadPoolExecutor

from devcluster import DevCluster, PromiseBroken, run_script
from extra_mount import ExtraMount

CALLS = [("chmod", lambda path: os.chmod(path, 0o664)), ("utimes", lambda path: os.utime(path, (1, 1)))]


def check(is_control: bool) -> None:
    with DevCluster("--shards", "4") as cluster, ExtraMount(cluster, is_hidden=not is_control) as mount, ThreadPoolExecutor() as executor:
        errors = []
        for index in range(40):
            name, (call_name, call) = str(index), CALLS[index % 2]
            (cluster.west / name).write_text("page")
            (mount.path / name).stat()
            change = executor.submit(os.chown, cluster.west / name, 33, 33)
            time.sleep(index / 2000)
            try:
                call(mount.path / name)
            except OSError as error:
                errors.append(f"{call_name}: {error.strerror}")
            change.result()
        if errors:
            raise PromiseBroken("no error for root", f"{len(errors)} of 40: {set(errors)}")


run_script(check)
