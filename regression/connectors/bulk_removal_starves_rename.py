"""Trigger: while `kivo rm -r cache` works through 6,000 directories, four levels deep, a mount renames `cache` to `kept`.
Expected: the rename returns while the command still has work left, and nothing is removed from `kept` afterwards.
Each change of the command holds the entry `cache` until its resolution, and those overlap for the whole run.
With --control the rename precedes the command.
"""

import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from devcluster import KIVO, DevCluster, PromiseBroken, run_script

DIRECTORY_COUNT = 6000


def get_leaf(root: Path, index: int) -> Path:
    return root.joinpath(*f"{index:04}")


def count_pages(root: Path) -> int:
    with ThreadPoolExecutor(64) as executor:
        return sum(executor.map(lambda index: (get_leaf(root, index) / "page").exists(), range(DIRECTORY_COUNT)))


def check(is_control: bool) -> None:
    with DevCluster("--shards", "4") as cluster:
        seed, cache, kept = cluster.scratch / "cache", cluster.east / "cache", cluster.east / "kept"
        for index in range(DIRECTORY_COUNT):
            get_leaf(seed, index).mkdir(parents=True)
            (get_leaf(seed, index) / "page").write_text("cached")
        cluster.run_kivo("cp", "-r", seed, cluster.east, timeout=180)
        if is_control:
            cache.rename(kept)
        removal = subprocess.Popen([KIVO, "rm", "-rfq", cluster.europe / "cache"])
        try:
            while (get_leaf(cache, 0) / "page").exists() and removal.poll() is None:
                time.sleep(0.02)
            start_time = time.monotonic()
            if not is_control:
                try:
                    cache.rename(kept)
                except FileNotFoundError:
                    pass
            duration = time.monotonic() - start_time
            page_count = count_pages(kept)
            print(f"the rename took {duration:.1f} s, and left {page_count} files")
            if duration > 30 or page_count < DIRECTORY_COUNT // 2:
                raise PromiseBroken("a rename that does not wait for the removal", f"{page_count} files left after {duration:.1f} s")
            time.sleep(5)
            if (later_count := count_pages(cluster.west / "kept")) != page_count:
                raise PromiseBroken(f"{page_count} files in kept", f"{later_count}")
        finally:
            removal.kill()
            removal.wait()


run_script(check)
