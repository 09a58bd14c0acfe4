"""A few cross-shard renames turn the replacements of one name into a permanent convoy.

Trigger: 36 mounts each save a temporary file and rename it onto `target` in the same directory, in a loop.
Three of them once take their temporary file from a directory of another shard. No fault.
Expected: 15 s later, replacements are about as fast as before.
Actual: each takes seconds, for as long as the load runs. The control leaves out those three renames.
"""

import multiprocessing
import os
import statistics
import time
from pathlib import Path

from devcluster import DevCluster, PromiseBroken, run_script

MOUNTS_PER_REGION, TRIGGER_TIME, DURATION = 12, 8, 30
SHARD_SHIFT = 56


def replace_target(mount: Path, origin: float, staging_name: str | None) -> list[tuple[float, float]]:
    """Returns the end time and the duration of each replacement. The first after TRIGGER_TIME uses staging_name, if set."""
    samples = []
    while (start := time.monotonic()) < origin + DURATION:
        directory = mount
        if staging_name and start > origin + TRIGGER_TIME:
            directory, staging_name = mount / staging_name, None
        source = directory / f"{mount.name}-{len(samples)}"
        source.write_bytes(b"content")
        os.rename(source, mount / "target")
        samples.append((time.monotonic() - origin, time.monotonic() - start))
    return samples


def check(is_control: bool) -> None:
    with DevCluster("--shards", "4", "--mounts-per-region", str(MOUNTS_PER_REGION)) as cluster:
        for number in range(10, 100):  # Numeric names are spread over the shards.
            staging = cluster.east / str(number)
            staging.mkdir()
            if staging.stat().st_ino >> SHARD_SHIFT != cluster.east.stat().st_ino >> SHARD_SHIFT:
                break
        mounts = [cluster.get_mount(f"{region}-{index}") for region in ("east", "west", "europe") for index in range(MOUNTS_PER_REGION)]
        with multiprocessing.Pool(len(mounts)) as pool:
            origin = time.monotonic()
            arguments = [(mount, origin, staging.name if index < 3 and not is_control else None) for index, mount in enumerate(mounts)]
            samples = sum(pool.starmap_async(replace_target, arguments, 1).get(DURATION + 120), [])
        before = statistics.median(duration for end, duration in samples if 2 < end < TRIGGER_TIME)
        after = statistics.median(duration for end, duration in samples if end > TRIGGER_TIME + 15)
        print(f"median {before:.2f} s before, {after:.2f} s after")
        if after > 3 * before:
            raise PromiseBroken(f"replacements of about {before:.2f} s, 15 s after the trigger", f"a median of {after:.2f} s")


run_script(check)
