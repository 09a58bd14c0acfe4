"""Trigger: a second `kivo backup prune --keep 1` starts while the first compacts the packs of a directory repository.
Promise: any backup commands may run at once.
Expected: both exit with 0.
With --control the second starts after the first has ended.
"""

import os
import shutil
import signal
import subprocess

from devcluster import KIVO, DevCluster, PromiseBroken, run_script

FILE_COUNT = 120
ATTEMPT_COUNT = 10


def check(is_control: bool) -> None:
    with DevCluster("--shards", "4") as cluster:
        original, repository, seed = cluster.scratch / "original", cluster.scratch / "repository", cluster.scratch / "seed"
        seed.mkdir()
        for index in range(FILE_COUNT):
            (seed / f"{index:03}").write_bytes(os.urandom(1 << 20))
        cluster.run_kivo("cp", "-r", seed, "kivo:/uploads")
        cluster.run_kivo("backup", "create", "--no-encryption", "--repository", original)
        cluster.run_kivo("rm", *(f"kivo:/uploads/{index:03}" for index in range(FILE_COUNT) if index % 4))
        cluster.run_kivo("backup", "create", "--repository", original)
        arguments = ["backup", "prune", "--quiet", "--keep", "1", "--repository", str(repository)]
        for _ in range(ATTEMPT_COUNT):
            shutil.rmtree(repository, ignore_errors=True)
            shutil.copytree(original, repository, copy_function=os.link)
            first = subprocess.Popen([KIVO, *arguments], stderr=subprocess.PIPE, text=True)
            while first.poll() is None and (is_control or not any(repository.glob("packs/*/*.partial-*"))):
                pass
            # The pause stands for a slow disk, and makes the overlap certain.
            first.send_signal(signal.SIGSTOP)
            second = cluster.run_kivo(*arguments, check=False, timeout=60)
            first.send_signal(signal.SIGCONT)
            errors = first.communicate(timeout=60)[1] + second.stderr
            if first.returncode != 0 or second.returncode != 0:
                raise PromiseBroken("the statuses 0 and 0", f"{first.returncode} and {second.returncode}: {errors.strip()[-90:]}")


run_script(check)
