"""Trigger: europe is cut off, and saves the first part of two files whose close it ignores. Its daemon and its node die with those creates.
East saves a whole file under one name. After the heal and another restart of the daemon, west appends the second part to the other.
Expected: europe publishes neither name, and west publishes no second part alone (promise 10). East can publish its own file.
The control has no fault.
"""

import contextlib
import os
import time

from devcluster import DevCluster, PromiseBroken, run_script
from polling import wait_until

NAMES = ("continued", "replaced")


def is_linked(source, target):
    try:
        os.link(source, target)
    except OSError:
        return False
    return True


def check(is_control):
    with DevCluster("--shards", "4") as cluster:
        # Europe owns its directories only after its failback.
        time.sleep(9)
        europe, east, west = (mount / "directory" for mount in (cluster.europe, cluster.east, cluster.west))
        europe.mkdir()
        for index in range(3):
            (europe / f"earlier{index}").write_text("earlier")
        if not is_control:
            cluster.inject_fault("partition", "europe")
        try:
            descriptors = [os.open(europe / name, os.O_WRONLY | os.O_CREAT | os.O_TRUNC, 0o644) for name in NAMES]
        except OSError as error:
            print(f"an open has waited for its commit, and has failed with {error}")
            return
        for descriptor in descriptors:
            os.write(descriptor, b"first,")
        if not is_control:
            cluster.inject_fault("kill", "europe-0")
            cluster.inject_fault("kill", "europe")
            (east / "replaced").write_text("east")
            cluster.inject_fault("heal", "all")
            cluster.inject_fault("start", "europe")
            wait_until(lambda: cluster.run_command("ls", europe, check=False).returncode == 0, "the next daemon serves")
        for descriptor in descriptors:
            with contextlib.suppress(OSError):
                os.close(descriptor)
        if not is_control:
            # The daemon cleans the slots of closed files twice a second.
            time.sleep(2)
            cluster.restart_daemon("europe-0")
        # Unless the node has sent the create before it died, this makes a new file.
        with open(west / "continued", "a") as file:
            file.write("second")

        for index, (path, expected) in enumerate([(europe / "continued", "first,second"), (west / "continued", "first,second"), (europe / "replaced", "first,")]):
            target = path.with_name(f"published{index}")
            if is_linked(path, target) and target.read_text() != expected:
                raise PromiseBroken(f"a failed link of {path}, or {expected!r}", repr(target.read_text()))
        if not is_linked(east / "replaced", east / "own"):
            raise PromiseBroken("a successful link of the whole file in east", "an error")


run_script(check)
