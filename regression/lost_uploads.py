"""The steps of scripts in which europe is cut off with creates that its replica has accepted, and has not committed."""

import contextlib
import os
import time
from collections.abc import Callable, Iterable
from concurrent.futures import Future, ThreadPoolExecutor
from pathlib import Path

from devcluster import DevCluster, PromiseBroken
from polling import poll_until, wait_until
from saves import CREATE_FLAGS

FIRST_PART = b"first,"
MAX_ATTEMPT_COUNT = 3
# A replica that is cut off accepts creates for less than a second. An open that takes longer has waited for its commit.
MAX_OPEN_DURATION = 2
AGREEMENT_TIMEOUT = 30


class TriggerMissed(RuntimeError):
    """The timing of this attempt has not produced the script's trigger."""


def repeat_missed_trigger(check: Callable[[bool], None]) -> Callable[[bool], None]:
    """Returns a check that starts again after TriggerMissed. After MAX_ATTEMPT_COUNT attempts its outcome is ERROR."""

    def run_attempts(is_control: bool) -> None:
        for _ in range(MAX_ATTEMPT_COUNT - 1):
            with contextlib.suppress(TriggerMissed):
                return check(is_control)
        return check(is_control)

    return run_attempts


def prepare_directory(*directories: Path) -> None:
    """Leaves each directory empty, and its path cached, so that the next open in it needs no other region."""

    def save_and_unlink(directory: Path) -> None:
        for index in range(3):
            (directory / f"earlier{index}").write_text("earlier")
            (directory / f"earlier{index}").unlink()

    # Europe owns its directories only after its failback.
    time.sleep(9)
    for directory in directories:
        directory.mkdir(parents=True, exist_ok=True)
    list(ThreadPoolExecutor(len(directories)).map(save_and_unlink, directories))


def open_during_partition(cluster: DevCluster, paths: Iterable[Path], is_control: bool) -> list[int]:
    """Cuts europe off, unless is_control is set, and returns a descriptor of a new file at each path."""
    if not is_control:
        cluster.inject_fault("partition", "europe")
    paths = list(paths)
    executor = ThreadPoolExecutor(len(paths))
    opens = [executor.submit(os.open, path, CREATE_FLAGS, 0o644) for path in paths]
    try:
        return [started.result(None if is_control else MAX_OPEN_DURATION) for started in opens]
    except TimeoutError as error:
        cluster.inject_fault("heal", "all")
        for started in opens:
            with contextlib.suppress(OSError):
                os.close(started.result())
        raise TriggerMissed(f"an open took over {MAX_OPEN_DURATION} s") from error


def start_first_write(descriptor: int) -> Future[bool]:
    """Writes FIRST_PART and closes descriptor, ignoring the error of close. The result is whether the write has succeeded."""

    def write_and_close() -> bool:
        try:
            return os.write(descriptor, FIRST_PART) == len(FIRST_PART)
        except OSError:
            return False
        finally:
            with contextlib.suppress(OSError):
                os.close(descriptor)

    return ThreadPoolExecutor(1).submit(write_and_close)


def wait_for_session(cluster: DevCluster, mount: Path) -> None:
    command = f"touch {mount}/probe && rm {mount}/probe"
    wait_until(lambda: cluster.run_command("sh", "-c", command, check=False).returncode == 0, f"{mount} has a session")


def check_upload_in_parts(is_control: bool, second_region: str) -> None:
    """Europe ignores the error of the close that writes the first part. After the heal, second_region appends the rest and renames the file."""
    with DevCluster("--shards", "4") as cluster:
        directory = cluster.europe / "directory"
        prepare_directory(directory)
        (directory / "upload").write_text("old")
        (descriptor,) = open_during_partition(cluster, [directory / "upload.tmp"], is_control)
        file = open(descriptor, "w")
        file.write("first,")
        with contextlib.suppress(OSError):
            file.close()
        if not is_control:
            # The cluster ends the session some seconds after the mount has.
            time.sleep(10)
        cluster.inject_fault("heal", "all")
        wait_for_session(cluster, cluster.europe)
        directory = getattr(cluster, second_region) / "directory"
        with contextlib.suppress(OSError):
            with open(directory / "upload.tmp", "a") as file:
                file.write("second")
            (directory / "upload.tmp").rename(directory / "upload")
        if (content := (cluster.west / "directory/upload").read_text()) not in ("old", "first,second"):
            raise PromiseBroken("the old content or both parts", repr(content))


def read_tree(root: Path) -> dict[str, bytes]:
    """Returns the content of each file below root. It raises PromiseBroken if a listed name cannot be read."""

    def raise_error(error: OSError) -> None:
        raise error

    try:
        paths = [Path(directory, name) for directory, _, names in os.walk(root, onerror=raise_error) for name in names]
        return {str(path.relative_to(root)): content for path, content in zip(paths, ThreadPoolExecutor(16).map(Path.read_bytes, paths))}
    except OSError as error:
        raise PromiseBroken("that every listed file can be read", str(error)) from error


def require_tree(expected: dict[str, bytes], *roots: Path) -> None:
    for root, actual in zip(roots, ThreadPoolExecutor(len(roots)).map(read_tree, roots)):
        if differing := sorted(name for name in expected.keys() | actual.keys() if expected.get(name) != actual.get(name)):
            name = differing[0]
            raise PromiseBroken(f"{expected.get(name)!r:.80} in {root / name}", f"{actual.get(name)!r:.80}, and {len(differing) - 1} more differences")


def require_agreement(reference: Path, *roots: Path) -> None:
    """Requires that roots have the tree of reference within AGREEMENT_TIMEOUT seconds. Their mounts must have sessions."""

    def is_tree_equal() -> bool:
        with contextlib.suppress(PromiseBroken):
            require_tree(read_tree(reference), *roots)
            return True
        return False

    if not poll_until(is_tree_equal, timeout=AGREEMENT_TIMEOUT, interval=1):
        require_tree(read_tree(reference), *roots)
