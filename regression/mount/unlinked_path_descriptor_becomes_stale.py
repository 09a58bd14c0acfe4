"""A regular file that only an O_PATH descriptor holds is collected after its unlink, and fstat of the descriptor then fails.

Trigger: east opens a file with O_PATH, and west unlinks it; no fault.
Expected: fstat keeps working. Actual: ESTALE after 10 to 15 s, because such an open sends no request.
--control does not remove the name.
"""

import os
import time

from devcluster import DevCluster, PromiseBroken, run_script


def check(is_control: bool) -> None:
    with DevCluster("--shards", "4") as cluster:
        (cluster.east / "file").write_bytes(b"data")
        descriptor = os.open(cluster.east / "file", os.O_PATH)
        if not is_control:
            (cluster.west / "file").unlink()
        time.sleep(30)
        try:
            os.fstat(descriptor)
        except OSError as error:
            raise PromiseBroken("fstat to succeed", str(error)) from None
        finally:
            os.close(descriptor)


run_script(check)
