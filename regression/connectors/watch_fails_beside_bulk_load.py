"""`kivo watch` of a quiet directory exits with EOVERFLOW while another directory of its shard is being filled.

Trigger: no fault. The directory has 200,000 files. A bulk load creates files with long names in its subdirectory, which is in
the same shard. The change log wraps during each of the watcher's listings, and the watcher gives up after eight.
Promises (docs/guide/watching.md, Limits): too many changes of a shard yield a gap. EOVERFLOW is for over 4,194,304 files.
Expected: the watcher prints `ready`, at the latest when the load has ended.
Control: the load is in another shard.
"""

import os
import subprocess
import time

from bulk_files import build_file_creator
from devcluster import KIVO, DevCluster, PromiseBroken, run_script

FILE_COUNT, LOADED_FILE_COUNT = 200_000, 1_500_000
SHARD_SHIFT = 56
TIMEOUT = 100


def check(is_control: bool) -> None:
    with DevCluster("--shards", "4") as cluster:
        creator = build_file_creator(cluster)
        names = ["uploads", *(f"other{index}" for index in range(8)), "uploads/thumbnails"]
        for name in names[:-1]:
            (cluster.east / name).mkdir()
        cluster.run_command(creator, "/uploads", str(FILE_COUNT), "upload")
        (cluster.east / names[-1]).mkdir()
        shards = {name: (cluster.east / name).stat().st_ino >> SHARD_SHIFT for name in names}
        loaded = next(name for name in reversed(names[1:]) if (shards[name] == shards["uploads"]) != is_control)
        environment = os.environ | {"KIVO_CONFIG": str(cluster.directory / "admin.yaml")}
        load = subprocess.Popen(["timeout", str(TIMEOUT - 20), creator, loaded, str(LOADED_FILE_COUNT), "t" * 200], env=environment)
        time.sleep(2)
        arguments = ["timeout", str(TIMEOUT), KIVO, "watch", "--json", cluster.east / "uploads"]
        watcher = subprocess.Popen(arguments, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
        try:
            if '"ready"' not in (line := watcher.stdout.readline()):
                raise PromiseBroken("ready", f"status {watcher.wait()} and {line.split(': ', 2)[-1].strip()!r}")
        finally:
            load.terminate()
            watcher.terminate()


run_script(check)
