"""A program that `kivo cp` replaces on a local disk cannot be started for a moment: execve fails with ETXTBSY.

Trigger: a worker starts the program in a loop while the command replaces it. No fault.
Expected: each execve gets the old file or the new one. With --control the command writes another name.
"""

import errno
import shutil
import subprocess
import threading
from pathlib import Path

from devcluster import DevCluster, PromiseBroken, run_script

COPY_COUNT = 40


def check(is_control: bool) -> None:
    with DevCluster("--shards", "4", "--rtt", "east-west=1ms,east-europe=1ms,west-europe=1ms") as cluster:
        source, program = cluster.east / "program", cluster.scratch / "program"
        source.write_bytes(Path("/bin/true").read_bytes() + b"x" * (2 << 20))
        source.chmod(0o755)
        shutil.copy(source, program)
        is_done, outcomes = threading.Event(), []

        def run_program() -> None:
            while not is_done.is_set():
                try:
                    outcomes.append(subprocess.run([program]).returncode)
                except OSError as error:
                    outcomes.append(error.errno)

        worker = threading.Thread(target=run_program, daemon=True)
        worker.start()
        for _ in range(COPY_COUNT):
            cluster.run_kivo("cp", "-q", source, cluster.scratch / "other" if is_control else program)
        is_done.set()
        worker.join()
        print(f"{len(outcomes)} starts")
        if failure_count := outcomes.count(errno.ETXTBSY):
            raise PromiseBroken("no failed execve", f"ETXTBSY {failure_count} times in {COPY_COUNT} replacements")


run_script(check)
