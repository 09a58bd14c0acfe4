"""A file that lost writes can be renamed with its committed content until its mount reports the loss, and by no mount afterwards (promise 10).

Trigger: west saves the first half of two files, and writes their second half. It is cut off past its session, or with --kill its daemon is killed too.
Expected: meanwhile east can rename one file, which has the saved half. When west is back, neither mount can rename or link the other,
and both can read its saved half. --control has no fault, so every call succeeds.
"""

import contextlib
import errno
import os
import sys
import time
from collections.abc import Callable
from pathlib import Path

from devcluster import DevCluster, PromiseBroken, run_script
from polling import wait_until

OLD_CONTENT, FIRST_HALF, SECOND_HALF = b"old and complete\n", b"first half, ", b"second half\n"
SESSION_EXPIRY_SECONDS = 15


def get_errno(call: Callable[[Path, Path], None], source: Path, target: Path) -> int:
    try:
        call(source, target)
    except OSError as error:
        return error.errno
    return 0


def require_content(path: Path, expected: bytes) -> None:
    if (content := path.read_bytes()) != expected:
        raise PromiseBroken(f"{expected!r} in {path.name}", repr(content))


def can_list(directory: Path) -> bool:
    with contextlib.suppress(OSError):
        return bool(os.listdir(directory))
    return False


def check(is_control: bool) -> None:
    with DevCluster("--shards", "4") as cluster:
        descriptors = []
        for name in ("early", "late"):
            (cluster.east / name).write_bytes(OLD_CONTENT)
            descriptors.append(os.open(cluster.west / f"{name}.tmp", os.O_WRONLY | os.O_CREAT | os.O_EXCL))
            os.write(descriptors[-1], FIRST_HALF)
            os.fsync(descriptors[-1])
        if not is_control:
            cluster.inject_fault("partition", "west-0")
        for descriptor in descriptors:
            os.write(descriptor, SECOND_HALF)
        if not is_control:
            if "--kill" in sys.argv:
                cluster.inject_fault("kill", "west-0")
            time.sleep(SESSION_EXPIRY_SECONDS)
        expected_content = FIRST_HALF + SECOND_HALF if is_control else FIRST_HALF
        early_errno = get_errno(os.rename, cluster.east / "early.tmp", cluster.east / "early")
        cluster.inject_fault("heal", "all")
        wait_until(lambda: can_list(cluster.west), "west has a session")
        for descriptor in descriptors:
            with contextlib.suppress(OSError):
                os.close(descriptor)
        if early_errno:
            raise PromiseBroken("a successful rename of a dead writer's file", os.strerror(early_errno))
        require_content(cluster.europe / "early", expected_content)

        for mount in (cluster.west, cluster.east):
            require_content(mount / "late.tmp", expected_content)
            for call, target in [(os.link, f"link-{mount.name}")] + ([] if is_control else [(os.rename, "late")]):
                if (actual := get_errno(call, mount / "late.tmp", mount / target)) != (expected := 0 if is_control else errno.EIO):
                    raise PromiseBroken(f"errno {expected} from {call.__name__} on {mount.name}", f"errno {actual}")
        require_content(cluster.europe / "late", OLD_CONTENT)


run_script(check)
