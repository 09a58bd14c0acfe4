"""A short pause of a node must not block files permanently.

Trigger: processes in europe call ftruncate on O_RDWR descriptors, and processes in east write the same files.
Europe's node is paused eight times, for 2 to 2.7 s. --control pauses nothing.
Variants: --partition cuts the node off instead; --fchmod calls fchmod instead; --single-writer omits east's processes;
--handoff also reports whether new files can be saved after `kivo owner pin` moves the subtree.
Expected: every call returns within 40 s after the last fault.
"""

import subprocess
import sys
import time

from devcluster import DevCluster, PromiseBroken, run_script
from polling import poll_until

FILE_COUNT = 24
WRITER_SOURCE = """
import contextlib, os, random, sys, time
path, call, stop_path = sys.argv[1:]
while not os.path.exists(stop_path):
    # EIO is allowed after the expiry of a write lease.
    with contextlib.suppress(OSError), open(os.open(path, os.O_WRONLY if call == "write" else os.O_RDWR), "wb") as file:
        getattr(os, call)(file.fileno(), b"data" if call == "write" else random.randrange(0o600, 0o700))
    time.sleep(random.random() / 2)
"""


def report_saves(cluster: DevCluster, label: str) -> None:
    for mount in (cluster.east, cluster.west, cluster.europe):
        command = ["timeout", "--signal=KILL", "35", "cp", __file__, mount / f"new-{mount.name}" / label]
        print(f"{label}: cp on {mount.name} exited with status {cluster.run_command(*command, check=False).returncode}", flush=True)


def check(is_control: bool) -> None:
    with DevCluster("--shards", "1") as cluster:
        stop_path = cluster.scratch / "stop"
        for index in range(FILE_COUNT):
            (cluster.east / str(index)).write_bytes(b"initial")
        if "--handoff" in sys.argv:
            for mount in (cluster.east, cluster.west, cluster.europe):
                (cluster.east / f"new-{mount.name}").mkdir()
            cluster.run_kivo("owner", "pin", "/", "europe")
        calls = [(cluster.europe, "fchmod" if "--fchmod" in sys.argv else "ftruncate")]
        if "--single-writer" not in sys.argv:
            calls.append((cluster.east, "write"))
        writers = [
            subprocess.Popen([sys.executable, "-c", WRITER_SOURCE, mount / str(index), call, stop_path])
            for index in range(FILE_COUNT)
            for mount, call in calls
        ]
        start_action, end_action = ("partition", "heal") if "--partition" in sys.argv else ("pause", "resume")
        try:
            for duration in (2, 2.1, 2.2, 2.3, 2.4, 2.5, 2.6, 2.7):
                time.sleep(6)
                if not is_control:
                    cluster.inject_fault(start_action, "europe-node-0")
                    time.sleep(duration)
                    cluster.inject_fault(end_action, "europe-node-0")
            stop_path.touch()
            poll_until(lambda: all(writer.poll() is not None for writer in writers), timeout=40, interval=0.2)
            if blocked := [writer for writer in writers if writer.poll() is None]:
                print(*cluster.run_kivo("locks").stdout.splitlines()[:4], sep="\n")
                if "--handoff" in sys.argv:
                    report_saves(cluster, "before-handoff")
                    cluster.run_kivo("owner", "pin", "/", "west", check=False, timeout=10)
                    report_saves(cluster, "after-handoff")
                raise PromiseBroken("every call to return", f"{len(blocked)} of {len(writers)} processes blocked after 40 s")
        finally:
            for writer in writers:
                writer.kill()


run_script(check)
