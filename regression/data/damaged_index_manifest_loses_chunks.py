"""One flipped bit in the manifest of the chunk index removes a region's copies for good, and the status stays healthy.

Trigger: europe's node restarts, which flushes its chunk index to a table. Some older files are truncated and new ones are
saved. The node stops, and one bit flips in the last record of chunks/index/MANIFEST, which names that table.
Expected: the node rebuilds the index from its segments, or fetches the chunks again.
Actual: it starts without a message and without the table. `kivo status` is healthy, while `kivo fsck` counts chunks that
lack a copy. The control flips no bit.
"""

import os
import re
import struct
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from devcluster import DevCluster, PromiseBroken, run_script

NODE_NAME = "europe-node-0"
FILE_COUNT = 400
FILE_SIZE = 64 << 10
RECORD_HEADER_SIZE = 7
REPAIR_TIMEOUT = 30


def save_files(directory: Path) -> None:
    directory.mkdir()
    with ThreadPoolExecutor(16) as executor:
        list(executor.map(lambda index: (directory / str(index)).write_bytes(os.urandom(FILE_SIZE)), range(FILE_COUNT)))


def flip_bit_in_last_record(manifest: Path) -> None:
    """manifest must be smaller than one 32 KiB block of Pebble's record format."""
    content = bytearray(manifest.read_bytes())
    offset = 0
    while offset < len(content):
        offset += RECORD_HEADER_SIZE + struct.unpack_from("<H", content, offset + 4)[0]
    if offset != len(content):
        raise RuntimeError(f"the records of {manifest.name} end at {offset}, expected {len(content)}")
    content[-1] ^= 1
    manifest.write_bytes(content)


def wait_until_healthy(cluster: DevCluster) -> None:
    cluster.run_kivo("status", "--wait-healthy", "60s")


def check(is_control: bool) -> None:
    with DevCluster("--shards", "4") as cluster:
        save_files(cluster.east / "old")
        wait_until_healthy(cluster)
        cluster.inject_fault("stop", NODE_NAME)
        cluster.inject_fault("start", NODE_NAME)
        wait_until_healthy(cluster)
        # A deletion updates the index record of its segment, so recovery does not replay that segment.
        for index in range(0, FILE_COUNT, 40):
            os.truncate(cluster.east / "old" / str(index), 0)
        save_files(cluster.east / "new")
        time.sleep(5)
        wait_until_healthy(cluster)

        cluster.inject_fault("stop", NODE_NAME)
        if not is_control:
            flip_bit_in_last_record(max((cluster.directory / "nodes" / NODE_NAME / "data/chunks/index").glob("MANIFEST-*")))
        cluster.inject_fault("start", NODE_NAME)
        wait_until_healthy(cluster)

        deadline = time.monotonic() + REPAIR_TIMEOUT
        while True:
            summary = re.search(r"Chunks: +(\d+, of which (\d+) lack a copy.*)", cluster.run_kivo("fsck", check=False).stdout)
            if not summary:
                raise RuntimeError("kivo fsck printed no chunk count")
            if summary[2] == "0":
                return
            if time.monotonic() > deadline:
                wait_until_healthy(cluster)
                raise PromiseBroken("three copies of each chunk", f"a healthy status with these chunks: {summary[1]}")
            time.sleep(3)


run_script(check)
