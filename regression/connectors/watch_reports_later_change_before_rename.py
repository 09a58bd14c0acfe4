"""A watcher reports a later change before a rename from another shard that had already returned.

Trigger: no fault. Europe renames a saved file from a staging directory in another shard into a watched directory. After
that call has returned, east creates a marker there. With --same-mount, europe creates the marker itself.
Promise (docs/guide/watching.md): "Events come in the order of their changes". Only the saves of a moved file are excepted.
Expected: `moved_in data-N` precedes `created done-N` in each round.
Control: the staging directory is in the shard of the watched directory.
"""

import os
import subprocess
import sys
import time

from devcluster import KIVO, DevCluster, PromiseBroken, run_script
from polling import wait_until

ROUND_COUNT = 30
SHARD_SHIFT = 56


def check(is_control: bool) -> None:
    with DevCluster("--shards", "4") as cluster:
        names = [str(number) for number in range(10, 20)]
        for name in names:
            (cluster.east / name).mkdir()
        shards = {name: (cluster.east / name).stat().st_ino >> SHARD_SHIFT for name in names}
        inbox = names[0]
        staging = next(name for name in names[1:] if (shards[name] == shards[inbox]) == is_control)
        cluster.run_kivo("owner", "pin", f"/{inbox}", "east")
        for index in range(ROUND_COUNT):
            (cluster.europe / staging / f"data-{index}").write_text("data")

        output_path = cluster.scratch / "events"
        with output_path.open("w") as output:
            watcher = subprocess.Popen([KIVO, "watch", cluster.east / inbox], stdout=output, stderr=output)
        try:
            wait_until(lambda: "watching" in output_path.read_text(), "the watcher is ready")
            marker_mount = cluster.europe if "--same-mount" in sys.argv else cluster.east
            for index in range(ROUND_COUNT):
                os.rename(cluster.europe / staging / f"data-{index}", cluster.europe / inbox / f"data-{index}")
                os.close(os.open(marker_mount / inbox / f"done-{index}", os.O_WRONLY | os.O_CREAT | os.O_EXCL))
                time.sleep(0.2)
            wait_until(lambda: output_path.read_text().count("moved_in") == output_path.read_text().count("created") == ROUND_COUNT, "all events have arrived")
        finally:
            watcher.kill()
        lines = output_path.read_text().splitlines()
        reversed_rounds = [index for index in range(ROUND_COUNT) if lines.index(f"created\tdone-{index}") < lines.index(f"moved_in\tdata-{index}")]
        if reversed_rounds:
            raise PromiseBroken("each moved_in before the later created", f"the reverse order in {len(reversed_rounds)} of {ROUND_COUNT} rounds")


run_script(check)
