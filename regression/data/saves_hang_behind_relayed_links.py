"""Saves hang without a bound when the three nodes of a placement group reach each other only through relays.

Trigger: with two nodes per region, the three links among east-node-0, west-node-0 and europe-node-0 fail. All nodes
run, the other nine links between regions work, and every mount reaches every node.
With --region-down, europe is down and only the link between east-node-0 and west-node-0 fails.
Expected: saves that start 12 s after the fault finish within 30 s, in one of the groups whose links work.
Actual: writers keep choosing the affected groups, and `close` blocks. The control leaves one of those links intact.
"""

import itertools
import os
import sys
import threading
import time
from pathlib import Path

from devcluster import DevCluster, PromiseBroken, run_script

SAVE_COUNT = 40
SAVE_TIMEOUT = 35


def check(is_control: bool) -> None:
    regions = ["east", "west"] if "--region-down" in sys.argv else ["east", "west", "europe"]
    with DevCluster("--shards", "4", "--nodes-per-region", "2") as cluster:
        directories = [cluster.get_mount(f"{region}-0") / region for region in regions]
        for directory in directories:
            directory.mkdir()
        if "europe" not in regions:
            cluster.inject_fault("kill", "europe")
        for first, second in list(itertools.combinations(regions, 2))[is_control:]:
            cluster.inject_fault("partition", f"{first}-node-0>{second}-node-0")
            cluster.inject_fault("partition", f"{second}-node-0>{first}-node-0")
        time.sleep(12)
        saved_paths: set[Path] = set()

        def save_file(path: Path, size: int) -> None:
            path.write_bytes(os.urandom(size))
            saved_paths.add(path)

        sizes = {
            directory / f"{size}-{index}": size
            for size, directory, index in itertools.product((1000, 20000), directories, range(SAVE_COUNT))
        }
        writers = [threading.Thread(target=save_file, args=item, daemon=True) for item in sizes.items()]
        for writer in writers:
            writer.start()
        deadline = time.monotonic() + SAVE_TIMEOUT
        for writer in writers:
            writer.join(max(0, deadline - time.monotonic()))
        unsaved_sizes = [size for path, size in sizes.items() if path not in saved_paths]
        cluster.inject_fault("heal", "all")
        deadline = time.monotonic() + 10
        for writer in writers:
            writer.join(max(0, deadline - time.monotonic()))
        print(f"{len(saved_paths)} of {len(sizes)} saves succeeded once the links were healed")
        if unsaved_sizes:
            raise PromiseBroken(
                f"every save to finish within {SAVE_TIMEOUT} s",
                f"{len(unsaved_sizes)} of {len(sizes)} unfinished, with sizes {set(unsaved_sizes)}",
            )


run_script(check)
