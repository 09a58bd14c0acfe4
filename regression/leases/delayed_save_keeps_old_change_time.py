"""Trigger: europe is cut off for about 5 s while it saves a new version of a file. An incremental backup in east reads the old version
4 s into the partition. The close succeeds after the heal.
Expected: the next backup, which selects by ctime and overlaps the last by a second, finds the file,
because the ctime of a write is at most one round trip earlier than the moment at which other mounts see it.
The control has no partition.
"""

import os
import threading
import time

from devcluster import DevCluster, PromiseBroken, run_script


def check(is_control):
    with DevCluster("--shards", "4") as cluster:
        (cluster.east / "page").write_text("old")
        descriptor = os.open(cluster.europe / "page", os.O_WRONLY)
        os.pwrite(descriptor, b"new", 0)
        if not is_control:
            cluster.inject_fault("partition", "europe")
        close_results = []
        closer = threading.Thread(target=lambda: close_results.append(os.close(descriptor)))
        closer.start()
        time.sleep(4)
        backup_time = time.time()
        archived = (cluster.east / "page").read_text()
        cluster.inject_fault("heal", "all")
        closer.join(60)
        if not close_results:
            raise RuntimeError("close has not succeeded")
        selected = cluster.run_command("find", cluster.east / "page", "-newerct", f"@{backup_time - 1}").stdout
        saved, age = (cluster.east / "page").read_text(), backup_time - os.stat(cluster.east / "page").st_ctime
        print(f"archived {archived!r}, saved {saved!r}, ctime {age:.2f} s before the first backup, selected by the second: {bool(selected)}")
        if archived != saved and not selected:
            raise PromiseBroken("a ctime within 1 s of the last read of the old content", f"one that is {age:.2f} s earlier")


run_script(check)
