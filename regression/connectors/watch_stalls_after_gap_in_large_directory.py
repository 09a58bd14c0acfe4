"""After a gap in a large directory, `kivo watch` reports neither the gap nor any later change, and keeps running.

Trigger: the consumer of `kivo watch --json` does not read while 120,000 files are created, so the watcher must list the directory
again. Its host then has a slow link, and the listing takes over 5 s, which is the timeout of each call of Next.
With --large there is no fault, and 2,000,000 files make the listing that long. That takes several minutes.
Promise 12: a watcher reports every acknowledged change of its directory, or a gap. The limit is 4,194,304 files.
Expected: within 45 s, `gap` or the event of the last file.
Control: the link is not slow. The same gap occurs.
"""

import collections
import json
import subprocess
import sys
import threading

from bulk_files import build_file_creator
from devcluster import KIVO, DevCluster, PromiseBroken, run_script

FILE_COUNT, LARGE_FILE_COUNT = 120_000, 2_000_000
LINK_DELAY = "300ms"
TIMEOUT = 45


def check(is_control: bool) -> None:
    with DevCluster("--shards", "4") as cluster:
        creator = build_file_creator(cluster)
        (cluster.east / "uploads").mkdir()
        watcher = subprocess.Popen([KIVO, "watch", "--json", cluster.east / "uploads"], stdout=subprocess.PIPE, text=True)
        timer = threading.Timer(TIMEOUT, watcher.kill)
        try:
            if json.loads(watcher.stdout.readline())["event"] != "ready":
                raise RuntimeError("the first line is not ready")
            is_large = "--large" in sys.argv and not is_control
            cluster.run_command(creator, "/uploads", str(LARGE_FILE_COUNT if is_large else FILE_COUNT), "upload", timeout=900)
            (cluster.west / "uploads/last").write_text("saved")
            if not is_control and not is_large:
                cluster.inject_fault("delay", "east-0", LINK_DELAY)
            timer.start()
            event_counts: collections.Counter[str] = collections.Counter()
            for line in map(json.loads, watcher.stdout):
                event_counts[line["event"]] += 1
                if line["event"] == "gap" or line.get("name") == "last":
                    print(dict(event_counts))
                    return
            raise PromiseBroken(f"a gap or the event of the last file within {TIMEOUT} s", f"the events {dict(event_counts)}")
        finally:
            timer.cancel()
            watcher.kill()


run_script(check)
