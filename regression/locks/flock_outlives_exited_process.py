"""After a process with thousands of open files has exited, its flock still refuses its successor on the same mount.

Trigger: no fault. A service takes an flock, opens 15,000 descriptors, and exits. After waitpid, its successor tries that lock with LOCK_NB.
Expected: the lock is free, as on a local disk.
Actual: EWOULDBLOCK. The kernel holds the lock's RELEASE back behind the others, and the lock request overtakes it.
--control opens 10 descriptors.
"""

import fcntl
import subprocess
import sys

from devcluster import DevCluster, PromiseBroken, run_script

DESCRIPTOR_COUNT, CONTROL_DESCRIPTOR_COUNT, ROUND_COUNT = 15_000, 10, 4

SERVICE_SOURCE = """
import fcntl, os, resource, sys
resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
fcntl.flock(os.open(sys.argv[1], os.O_RDWR), fcntl.LOCK_EX)
for _ in range(int(sys.argv[3])):
    os.open(sys.argv[2], os.O_RDONLY)
"""


def check(is_control: bool) -> None:
    descriptor_count = CONTROL_DESCRIPTOR_COUNT if is_control else DESCRIPTOR_COUNT
    with DevCluster("--shards", "2") as cluster:
        lock_path, data_path = cluster.east / "service.lock", cluster.east / "data"
        lock_path.touch()
        data_path.touch()
        for round_index in range(ROUND_COUNT):
            with open(lock_path, "r+b") as file:
                subprocess.run([sys.executable, "-c", SERVICE_SOURCE, lock_path, data_path, str(descriptor_count)], check=True)
                try:
                    fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
                except BlockingIOError:
                    raise PromiseBroken("a free lock after its holder's exit", f"EWOULDBLOCK after exit {round_index + 1}") from None
                fcntl.flock(file, fcntl.LOCK_UN)


run_script(check)
