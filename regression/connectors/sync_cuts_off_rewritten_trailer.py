"""`kivo sync` replaces an intact backup by a state that the file never had, if each update overwrites its end and extends it.

Trigger: a mount adds elements to a JSON array, each with one pwrite that overwrites the closing bracket, as `tar -r` and
`zip -g` overwrite their trailers. Expected: the copy is a valid state, or the path fails and the previous backup stays
(docs/guide/copying.md, Concurrent use). Actual: exit status 0, and a copy with the old size and the new bytes: both reads of the
third attempt follow the overwrite, so they agree. With --control the writer only appends lines.
"""

import os
import threading
import time

from devcluster import DevCluster, PromiseBroken, run_script

ATTEMPT_COUNT = 6
ELEMENT = b'"' + b"x" * 1000 + b'"'
INITIAL_ELEMENT_COUNT = 30000


def extend_file(descriptor: int, size: int, is_control: bool, stopped: threading.Event) -> None:
    while not stopped.is_set():
        data, offset = (ELEMENT + b"]\n", size) if is_control else (b",\n" + ELEMENT + b"]\n", size - 2)
        size = offset + os.pwrite(descriptor, data, offset)
        os.fsync(descriptor)
        time.sleep(0.02)


def check(is_control: bool) -> None:
    with DevCluster("--shards", "4") as cluster:
        backup = cluster.scratch / "events.json"
        size = backup.write_bytes(b"[" + b",\n".join([ELEMENT] * INITIAL_ELEMENT_COUNT) + b"]\n")
        cluster.run_kivo("cp", backup, cluster.east / "events.json")
        descriptor, stopped = os.open(cluster.east / "events.json", os.O_WRONLY), threading.Event()
        writer = threading.Thread(target=extend_file, args=(descriptor, size, is_control, stopped))
        writer.start()
        try:
            for _ in range(ATTEMPT_COUNT):
                result = cluster.run_kivo("sync", cluster.europe / "events.json", backup, check=False)
                ending = backup.read_bytes()[-6:]
                print(f"status {result.returncode}; the backup ends with {ending!r}")
                if not writer.is_alive():
                    raise RuntimeError("the writer failed")
                if not ending.endswith(b"]\n"):
                    raise PromiseBroken("a backup that ends with a bracket", f"exit status {result.returncode} and {ending!r}")
        finally:
            stopped.set()
            writer.join()
            os.close(descriptor)


run_script(check)
