"""Waits for a condition. Sleep only where the time itself matters: a lease must expire, or the delay is the trigger."""

import time
from collections.abc import Callable
from typing import TypeVar

Result = TypeVar("Result")


def poll_until(condition: Callable[[], Result], timeout: float, interval: float = 0.05) -> Result:
    """Calls condition until its result is true or timeout seconds have passed, and returns its last result."""
    deadline = time.monotonic() + timeout
    while not (result := condition()) and time.monotonic() < deadline:
        time.sleep(interval)
    return result


def wait_until(condition: Callable[[], Result], description: str, timeout: float = 60, interval: float = 0.05) -> Result:
    """Returns the first true result of condition. After timeout seconds it raises RuntimeError, so the outcome is ERROR.

    Use it for preconditions. If the timeout breaks a promise, use poll_until and raise PromiseBroken.
    """
    if result := poll_until(condition, timeout, interval):
        return result
    # TimeoutError is an OSError, which scripts catch as a failure of the volume.
    raise RuntimeError(f"timed out after {timeout} s waiting until {description}")
