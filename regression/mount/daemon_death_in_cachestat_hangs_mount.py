"""A mount with exactly the documented capabilities hangs for good if its daemon dies during an unlock.

Trigger: the mount has CAP_SYS_ADMIN, CAP_SYS_PTRACE and CAP_DAC_READ_SEARCH (docs/guide/callers.md). A process maps another user's file
and keeps unlocking. The daemon gets SIGKILL while it is in cachestat, or after 5 s if it is not seen there.
Expected: the supervisor starts the next daemon. The risk: without CAP_FOWNER, cachestat checks the write permission, and so
the daemon sends itself a GETATTR. Its thread waits for that reply forever, and the process never exits.
--control adds CAP_FOWNER. --private gives the file mode 0644 instead of 0666.
"""

import contextlib
import json
import os
import random
import signal
import subprocess
import sys
import time
from pathlib import Path

from devcluster import KIVO, DevCluster, PromiseBroken, run_script
from extra_mount import wait_until_mounted
from polling import poll_until

ROUND_COUNT, RESTART_TIMEOUT = 16, 20
WORKER_SOURCE = """
import fcntl, mmap, os, sys, time
mapping = mmap.mmap(os.open(sys.argv[1], os.O_RDWR), 4096)
lock = os.open(sys.argv[1] + ".lock", os.O_RDWR | os.O_CREAT)
mapping[0] = 1
print(flush=True)
while True:
    fcntl.flock(lock, fcntl.LOCK_EX)
    mapping[0] ^= 1
    fcntl.flock(lock, fcntl.LOCK_UN)
"""


def is_in_cachestat(pid: int) -> bool:
    for path in Path(f"/proc/{pid}/task").glob("*/stack"):
        with contextlib.suppress(OSError):
            if "cachestat" in path.read_text():
                return True
    return False


def pause_in_cachestat(pid: int, deadline: float) -> bool:
    """Samples the daemon with short pauses, which only fix the moment of the kill. Returns while it is paused."""
    while True:
        os.kill(pid, signal.SIGSTOP)
        time.sleep(0.001)
        if (is_seen := is_in_cachestat(pid)) or time.monotonic() > deadline:
            return is_seen
        os.kill(pid, signal.SIGCONT)
        time.sleep(random.uniform(0, 0.002))


def read_daemon_pid(state_path: Path) -> int | None:
    with contextlib.suppress(FileNotFoundError):
        return json.loads(state_path.read_text())["daemon_pid"]


def check(is_control: bool) -> None:
    with DevCluster("--shards", "1", "--rtt", "east-west=1ms,east-europe=1ms,west-europe=1ms") as cluster:
        for index in range(ROUND_COUNT):
            (cluster.west / str(index)).write_bytes(bytes(4096))
            os.chown(cluster.west / str(index), 33, 33)
            os.chmod(cluster.west / str(index), 0o644 if "--private" in sys.argv else 0o666)
            (cluster.west / f"{index}.lock").touch()
            os.chmod(cluster.west / f"{index}.lock", 0o666)
        mount_point, state_path = cluster.scratch / "mount", cluster.scratch / "mount.state"
        mount_point.mkdir()
        capabilities = "-all,+sys_admin,+sys_ptrace,+dac_read_search" + (",+fowner" if is_control else "")
        arguments = [KIVO, "mount", "--config", cluster.directory / "clients/east/client.yaml", "--state-file", state_path, mount_point]
        processes = [subprocess.Popen(["setpriv", "--bounding-set", capabilities, *arguments], stderr=subprocess.DEVNULL)]
        try:
            wait_until_mounted(processes[0], state_path)
            for index in range(ROUND_COUNT):
                worker = subprocess.Popen([sys.executable, "-c", WORKER_SOURCE, mount_point / str(index)], stdout=subprocess.PIPE, stderr=subprocess.DEVNULL)
                processes.append(worker)
                assert worker.stdout.readline(), "the worker has failed"
                pid, deadline = read_daemon_pid(state_path), time.monotonic() + (1 if is_control else 5)
                is_seen = pause_in_cachestat(pid, deadline)
                print(f"round {index}: in cachestat: {is_seen}", flush=True)
                os.kill(pid, signal.SIGKILL)
                worker.kill()
                if not poll_until(lambda: read_daemon_pid(state_path) not in (None, pid), RESTART_TIMEOUT):
                    status = cluster.run_command("timeout", "-s", "KILL", "3", "ls", mount_point, check=False).returncode
                    raise PromiseBroken("a new daemon", f"none {RESTART_TIMEOUT} s after kill {index + 1}; old one in cachestat: {is_in_cachestat(pid)}; ls: status {status}")
                worker.wait()
        finally:
            cluster.run_command("umount", "--no-canonicalize", "--force", "--lazy", mount_point, check=False)
            for process in processes:
                process.kill()


run_script(check)
