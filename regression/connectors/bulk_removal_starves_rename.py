"""Trigger: while `kivo rm -r cache` works through 6,000 subdirectories, a mount renames `cache` to `kept`.
Expected: the rename returns while the command still has work left, and nothing is removed from `kept` afterwards.
Each change of the command holds the entry `cache` until its resolution, and those overlap for the whole run.
With --control the rename precedes the command.
"""

import os
import subprocess
import time

from devcluster import KIVO, DevCluster, PromiseBroken, run_script

DIRECTORY_COUNT = 6000


def check(is_control: bool) -> None:
    with DevCluster("--shards", "4") as cluster:
        seed, cache, kept = cluster.scratch / "cache", cluster.east / "cache", cluster.east / "kept"
        for index in range(DIRECTORY_COUNT):
            (seed / f"{index:05}").mkdir(parents=True)
            (seed / f"{index:05}" / "page").write_text("cached")
        cluster.run_kivo("cp", "-r", seed, cluster.east, timeout=180)
        if is_control:
            cache.rename(kept)
        removal = subprocess.Popen([KIVO, "rm", "-rfq", "--parallelism", "32", cluster.europe / "cache"])
        try:
            while (cache / "00000" / "page").exists() and removal.poll() is None:
                time.sleep(0.02)
            start_time = time.monotonic()
            if not is_control:
                try:
                    cache.rename(kept)
                except FileNotFoundError:
                    pass
            duration = time.monotonic() - start_time
            names = os.listdir(kept) if kept.exists() else []
            print(f"the rename took {duration:.1f} s, and left {len(names)} directories")
            if duration > 30 or len(names) < DIRECTORY_COUNT // 2:
                raise PromiseBroken("a rename that does not wait for the removal", f"{len(names)} directories left after {duration:.1f} s")
            time.sleep(5)
            if (later_count := len(os.listdir(cluster.west / "kept"))) != len(names):
                raise PromiseBroken(f"{len(names)} directories in kept", f"{later_count}")
        finally:
            removal.kill()
            removal.wait()


run_script(check)
