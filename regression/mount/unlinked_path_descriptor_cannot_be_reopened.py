"""A file that only an O_PATH descriptor holds cannot be reopened right after another mount has unlinked it.

Trigger: east takes the descriptor, west unlinks the file 3 s later, and east opens it through /proc; no fault.
Expected: its content. Actual: ESTALE until the next collection round. --control holds the file with O_RDONLY.
"""

import errno
import os
import time
from pathlib import Path

from devcluster import DevCluster, PromiseBroken, run_script


def check(is_control: bool) -> None:
    with DevCluster("--shards", "4") as cluster:
        (cluster.west / "file").write_bytes(b"data")
        descriptor = os.open(cluster.east / "file", os.O_RDONLY if is_control else os.O_PATH)
        time.sleep(3)
        (cluster.west / "file").unlink()
        try:
            result = Path(f"/proc/self/fd/{descriptor}").read_text()
        except OSError as error:
            result = errno.errorcode[error.errno]
        os.close(descriptor)
        if result != "data":
            raise PromiseBroken("the file's content", result)


run_script(check)
