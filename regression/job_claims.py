"""Two mounts race to claim a job by renaming it."""

import os
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path


def claim_job(source: Path, target: Path, delay: float) -> bool:
    time.sleep(delay)
    try:
        os.rename(source, target)
    except FileNotFoundError:
        return False
    return True


def is_claimed_twice(source: str, target: str, delays: dict[Path, float]) -> bool:
    """Renames source to target on each mount of delays, after its delay in seconds. Returns whether all succeed."""
    with ThreadPoolExecutor(len(delays)) as pool:
        claims = [pool.submit(claim_job, mount / source, mount / target, delay) for mount, delay in delays.items()]
        return all([claim.result(60) for claim in claims])
