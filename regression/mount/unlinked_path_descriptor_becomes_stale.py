"""A regular file that only an O_PATH descriptor holds is collected after its unlink, and fstat of the descriptor then fails.

Trigger: east opens a file with O_PATH, and west unlinks it; no fault.
Expected: fstat keeps working. Actual: ESTALE after 10 to 15 s, because such an open sends no request.
--control does not remove the name. --restart kills the daemon after the unlink.
"""

import os
import sys
import time
from pathlib import Path

from devcluster import DevCluster, PromiseBroken, run_script


def check(is_control: bool) -> None:
    with DevCluster("--shards", "4") as cluster:
        (cluster.east / "file").write_bytes(b"data")
        descriptor = os.open(cluster.east / "file", os.O_PATH)
        if not is_control:
            (cluster.west / "file").unlink()
        if "--restart" in sys.argv:
            cluster.inject_fault("kill", "east-0")
        time.sleep(30)
        try:
            assert os.fstat(descriptor).st_size == 4
            assert Path(f"/proc/self/fd/{descriptor}").read_bytes() == b"data"
        except OSError as error:
            raise PromiseBroken("fstat and a read to succeed", str(error)) from None
        finally:
            os.close(descriptor)


run_script(check)
