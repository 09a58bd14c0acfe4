"""Calls that change nothing fail with ENOMEM or ECONNABORTED if the daemon dies while it serves them.

Trigger: east's link is delayed, threads start one such call each, and the daemon is killed while they wait.
Expected: the next daemon answers them. Actual: ENOMEM for the lookups, so that a file seems absent, and ECONNABORTED for the others.
--control does not kill the daemon.
"""

import os
import time
from concurrent.futures import ThreadPoolExecutor

from devcluster import DevCluster, PromiseBroken, run_script

LONGEST_NAME, LONGEST_XATTR = "n" * 255, "user." + "x" * 250


def check(is_control: bool) -> None:
    with DevCluster("--shards", "4") as cluster:
        calls = {
            "lookup": (lambda descriptor: os.stat(LONGEST_NAME, dir_fd=descriptor).st_size, 4),
            "fstat": (lambda descriptor: os.fstat(descriptor).st_mode & 0o777, 0o750),
            "getxattr": (lambda descriptor: os.getxattr(descriptor, LONGEST_XATTR), b"value"),
            "listxattr": (os.listxattr, [LONGEST_XATTR]),
            "listing": (os.listdir, [LONGEST_NAME]),
        }
        descriptors = {}
        for name in calls:
            (cluster.west / name).mkdir()
            descriptors[name] = os.open(cluster.east / name, os.O_RDONLY)
            (cluster.west / name / LONGEST_NAME).write_bytes(b"data")
            os.setxattr(cluster.west / name, LONGEST_XATTR, b"value")
            (cluster.west / name).chmod(0o750)
        # With current permissions of their directories, these calls wait in a LOOKUP and a GETXATTR instead of a GETATTR.
        time.sleep(5)
        for name in ("lookup", "getxattr"):
            os.fstat(descriptors[name])
        cluster.inject_fault("delay", "east-0", "2s")
        with ThreadPoolExecutor(len(calls)) as executor:
            futures = {name: executor.submit(call, descriptors[name]) for name, (call, _) in calls.items()}
            time.sleep(0.5)
            waiting = [name for name, future in futures.items() if not future.done()]
            print("waiting:", waiting)
            assert waiting, "no call waits for the network"
            if not is_control:
                cluster.inject_fault("kill", "east-0")
            cluster.inject_fault("heal", "all")
        for descriptor in descriptors.values():
            os.close(descriptor)
        results = {name: future.exception() or future.result() for name, future in futures.items()}
        if wrong := {name: result for name, result in results.items() if result != calls[name][1]}:
            raise PromiseBroken("the result of every call", repr(wrong))


run_script(check)
