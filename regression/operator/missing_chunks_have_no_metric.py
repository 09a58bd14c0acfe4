"""Trigger: all nodes start without `chunks/`.
Expected: `kivo_chunk_missing`, on which KivoChunkMissing fires, is positive on a node. Actual: only `kivo status` reports the loss. The control keeps the directories.
"""

import json
import os
import re
import shutil
import time
import urllib.request

from devcluster import DevCluster, PromiseBroken, run_script


def has_missing_chunks(address: str) -> bool:
    try:
        with urllib.request.urlopen(f"http://{address}/metrics", timeout=10) as response:
            return re.search(rb"^kivo_chunk_missing [1-9]", response.read(), re.MULTILINE) is not None
    except OSError:  # The node is starting.
        return False


def check(is_control: bool) -> None:
    with DevCluster("--shards", "4") as cluster:
        (cluster.east / "file").write_bytes(os.urandom(1 << 20))
        time.sleep(2)
        cluster.inject_fault("stop", "all")
        for path in [] if is_control else cluster.directory.glob("nodes/*/data/chunks"):
            shutil.rmtree(path)
        cluster.inject_fault("start", "all")
        nodes = json.loads(cluster.run_kivo("dev", "list", "--json", "--dir", cluster.directory).stdout)["nodes"]
        deadline, is_reported = time.monotonic() + (10 if is_control else 60), False
        while not is_reported and time.monotonic() < deadline:
            time.sleep(1)
            is_reported = any(has_missing_chunks(node["http_address"]) for node in nodes)
        if is_reported == is_control:
            raise PromiseBroken(f"is_reported={not is_control}", f"is_reported={is_reported}")


run_script(check)
