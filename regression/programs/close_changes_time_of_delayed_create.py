"""`close` raises the ctime that `fstat` has shown for a new file, if the create was delayed.

Trigger: europe's links are down for 1.5 s. Europe creates a file in its own directory, calls fstat and closes it.
Promise: `close` does not change a ctime that `stat` has shown. docs/known-issues.md excepts only the truncation by an open.
Expected: stat after the close shows the ctime of the fstat.
Control: no partition.
"""

import os
import threading

from devcluster import DevCluster, PromiseBroken, run_script


def check(is_control: bool) -> None:
    with DevCluster("--shards", "4") as cluster:
        directory = cluster.europe / "uploads"
        directory.mkdir()
        (directory / "first").write_text("content")
        os.listdir(directory)
        healer = threading.Timer(1.5, cluster.inject_fault, ("heal", "all"))
        if not is_control:
            cluster.inject_fault("partition", "europe")
        healer.start()
        descriptor = os.open(directory / "marker", os.O_WRONLY | os.O_CREAT)
        shown = os.fstat(descriptor)
        os.close(descriptor)
        saved = os.stat(directory / "marker")
        healer.join()
        if saved.st_ctime_ns != shown.st_ctime_ns:
            raise PromiseBroken("the ctime of the fstat", f"one that is {saved.st_ctime - shown.st_ctime:.3f} s later")


run_script(check)
