"""A second mount's shared writable mapping is accepted by mmap and refused later.

Trigger: east maps a file and saves a store. West maps the same file, and stores and saves for 5 s; no fault.
Expected: mmap fails, or the mapping works. Actual: msync fails or the process gets SIGBUS, because Linux sends no
request for mmap. --control maps the file twice on east.
"""

import mmap
import os
import sys

from devcluster import DevCluster, PromiseBroken, run_script

MAPPER_SOURCE = """
import mmap, os, sys, time
descriptor = os.open(sys.argv[1], os.O_RDWR)
try:
    mapping = mmap.mmap(descriptor, 0)
except OSError:
    sys.exit(0)
for value in range(10):
    mapping[1] = value
    mapping.flush()
    time.sleep(0.5)
"""


def check(is_control: bool) -> None:
    with DevCluster("--shards", "4") as cluster:
        (cluster.east / "file").write_bytes(bytes(mmap.PAGESIZE))
        descriptor = os.open(cluster.east / "file", os.O_RDWR)
        with mmap.mmap(descriptor, 0) as mapping:
            os.close(descriptor)
            mapping[0] = 1
            mapping.flush()
            second_path = (cluster.east if is_control else cluster.west) / "file"
            mapper = cluster.run_command(sys.executable, "-c", MAPPER_SOURCE, second_path, check=False)
        if mapper.returncode != 0:
            raise PromiseBroken("a mapping that works", f"status {mapper.returncode} {mapper.stderr.splitlines()[-1:]}")


run_script(check)
