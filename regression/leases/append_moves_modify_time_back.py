"""Trigger: europe appends to a shared log and closes it while its links are down for 2 s. East appends one second later and closes.
Expected: after both closes, the mtime of the log is not earlier than the one that stat has shown between them, because stat never
returns older attributes than an earlier call. A program that compares the mtime with its last run otherwise misses europe's record.
The control has no partition.
"""

import os
import threading
import time

from devcluster import DevCluster, PromiseBroken, run_script


def check(is_control):
    with DevCluster("--shards", "4") as cluster:
        (cluster.east / "log").write_text("")
        descriptors = [os.open(mount / "log", os.O_WRONLY | os.O_APPEND) for mount in (cluster.east, cluster.europe)]
        for descriptor in descriptors * 2:
            os.write(descriptor, b"first\n")
            os.fsync(descriptor)
        east, europe = descriptors
        if not is_control:
            cluster.inject_fault("partition", "europe")
        os.write(europe, b"europe\n")
        closer = threading.Thread(target=os.close, args=(europe,))
        closer.start()
        time.sleep(1)
        os.write(east, b"east\n")
        os.close(east)
        earlier = os.stat(cluster.west / "log")
        cluster.inject_fault("heal", "all")
        closer.join(60)
        later = os.stat(cluster.west / "log")
        print(f"size {earlier.st_size} -> {later.st_size}, mtime {earlier.st_mtime:.3f} -> {later.st_mtime:.3f}")
        if later.st_mtime_ns < earlier.st_mtime_ns:
            raise PromiseBroken("an mtime that does not decrease", f"one that is {earlier.st_mtime - later.st_mtime:.3f} s earlier for a larger file")


run_script(check)
