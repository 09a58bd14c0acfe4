"""The scrub never repairs a segment that ext4 reports as corrupt, and the status stays healthy.

Trigger: the extent tree block of one segment of europe's node is overwritten, so that direct reads fail with EUCLEAN.
Expected: the scrub marks the chunks of that segment as damaged, and europe fetches them again.
Actual: the scrub logs a warning and skips the segment. Half of the files have two copies while `kivo status` is healthy.
The control overwrites a data block of the segment instead.
"""

import contextlib
import os
import re
import shutil
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from devcluster import DevCluster, PromiseBroken, run_script
from polling import wait_until

NODE_NAME = "europe-node-0"
FILE_COUNT = 400
FILE_SIZE = 64 << 10
FRAGMENT_SIZE = 256 << 10
REPAIR_TIMEOUT = 40


def fragment_file(path: Path) -> None:
    """Rewrites path with the same content in many extents, because an inode holds only 4 without a tree block."""
    content = path.read_bytes()
    with open(path, "wb", buffering=0) as file:
        for offset in range(0, len(content), FRAGMENT_SIZE):
            # A range that is inserted at the start is never adjacent, on the disk, to the next one in the file.
            if offset:
                subprocess.run(["fallocate", "--insert-range", "--offset=0", f"--length={FRAGMENT_SIZE}", path], check=True)
            os.pwrite(file.fileno(), bytes(FRAGMENT_SIZE), 0)
            os.fsync(file.fileno())
        os.pwrite(file.fileno(), content, 0)
        file.truncate(len(content))


def count_missing_copies(segments_directory: Path, contents: list[bytes]) -> int:
    segments = []
    for path in segments_directory.iterdir():
        with contextlib.suppress(OSError):
            segments.append(path.read_bytes())
    return sum(not any(content in segment for segment in segments) for content in contents)


def check(is_control: bool) -> None:
    with DevCluster("--shards", "4") as cluster, contextlib.ExitStack() as cleanup:
        directory, image = cluster.directory / "nodes" / NODE_NAME / "data", cluster.scratch / "disk"
        cluster.inject_fault("stop", NODE_NAME)
        original = directory.rename(directory.with_name("original"))
        directory.mkdir()
        cluster.run_command("mkfs.ext4", "-q", image, "2G")
        cluster.run_command("mount", "-o", "loop,errors=continue", image, directory)
        cleanup.callback(subprocess.run, ["umount", "--lazy", directory])
        shutil.copytree(original, directory, dirs_exist_ok=True)
        cluster.inject_fault("start", NODE_NAME)
        cleanup.callback(cluster.inject_fault, "kill", "all")

        contents = [os.urandom(FILE_SIZE) for _ in range(FILE_COUNT)]
        with ThreadPoolExecutor(16) as executor:
            list(executor.map(lambda index: (cluster.east / str(index)).write_bytes(contents[index]), range(FILE_COUNT)))
        # After a restart the segments are sealed, so the next start reads none of them.
        for action in ("stop", "start", "stop"):
            if action == "stop":
                cluster.run_kivo("status", "--wait-healthy", "60s")
            cluster.inject_fault(action, NODE_NAME)

        segment = max((directory / "chunks/segments").iterdir(), key=lambda path: path.stat().st_size)
        fragment_file(segment)
        cluster.run_command("umount", directory)
        # A mount namespace that another process has made meanwhile keeps the file system mounted, until the mount point is removed.
        directory.rmdir()
        directory.mkdir()
        wait_until(lambda: not cluster.run_command("losetup", "--associated", image).stdout, "the release of the loop device")
        extents = cluster.run_command("debugfs", "-R", f"stat {segment.relative_to(directory)}", image).stdout
        block = re.search(r"\(0-\d+\):(\d+)" if is_control else r"\(ETB0\):(\d+)", extents)
        if not block:
            raise RuntimeError(f"the segment has no such block: {extents[-300:]}")
        cluster.run_command("debugfs", "-w", "-R", f"zap_block {block[1]}", image)
        cluster.run_command("mount", "-o", "loop,errors=continue", image, directory)
        cluster.inject_fault("start", NODE_NAME)

        deadline = time.monotonic() + REPAIR_TIMEOUT
        while missing_count := count_missing_copies(segment.parent, contents):
            if time.monotonic() > deadline:
                cluster.run_kivo("status", "--wait-healthy", "20s")
                actual = f"a healthy status while {missing_count} of {FILE_COUNT} files have no readable copy in europe"
                raise PromiseBroken(f"a repair within {REPAIR_TIMEOUT} s", actual)
            time.sleep(5)


run_script(check)
