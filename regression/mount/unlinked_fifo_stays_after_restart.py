"""An unlinked FIFO that nothing uses is never collected if a mount had looked it up before its daemon restarted.

Trigger: east calls stat on a FIFO, its daemon is killed, and west unlinks the FIFO.
Expected: it is collected within 50 s. --control does not kill the daemon.
"""

import json
import os
import time

from devcluster import DevCluster, PromiseBroken, run_script


def check(is_control: bool) -> None:
    with DevCluster("--shards", "4") as cluster:
        os.mkfifo(cluster.west / "fifo")
        (cluster.east / "fifo").stat()
        if not is_control:
            cluster.inject_fault("kill", "east-0")
        (cluster.west / "fifo").unlink()
        deadline = time.monotonic() + 50
        while (count := json.loads(cluster.run_kivo("fsck", "--json").stdout)["inode_count"]) > 1:
            if time.monotonic() > deadline:
                raise PromiseBroken("1 inode after 50 s", str(count))
            time.sleep(2)


run_script(check)
