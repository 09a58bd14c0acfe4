"""Trigger: europe is cut off for about 4 s, and runs `echo europe >> batch && mv batch published`. East appends to the same new name.
Expected: exit status 0 and both records, because racing creates open one file (promise 7).
The control has no partition.
"""

import subprocess
import time

from devcluster import DevCluster, PromiseBroken, run_script


def check(is_control):
    with DevCluster("--shards", "4") as cluster:
        # Europe owns its directories only after its failback.
        time.sleep(9)
        directory = cluster.europe / "directory"
        directory.mkdir()
        (directory / "published").write_text("earlier\n")
        command = "read start; echo europe >> batch && read resume && mv batch published"
        shell = subprocess.Popen(["sh", "-c", command], cwd=directory, stdin=subprocess.PIPE, bufsize=0)
        if not is_control:
            cluster.inject_fault("partition", "europe")
        shell.stdin.write(b"\n")
        time.sleep(0.3)
        with open(cluster.east / "directory/batch", "a") as file:
            file.write("east\n")
        cluster.inject_fault("heal", "all")
        shell.communicate(b"\n", timeout=60)
        records = sorted((cluster.west / "directory/published").read_text().split())
        print(f"exit status {shell.returncode}, records {records}")
        if shell.returncode != 0 or records != ["east", "europe"]:
            raise PromiseBroken("both records and exit status 0", f"{records} and exit status {shell.returncode}")


run_script(check)
