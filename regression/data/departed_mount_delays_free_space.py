"""On a full volume, one mount that is cut off keeps the space of deleted files from all others for about 40 s.

Trigger: the volume is filled, europe-0 is cut off, east deletes every file, and west saves a new one.
Expected: that save succeeds within 30 s.
Actual: it waits until europe-0 has lost its session, and then its claim on open unlinked files. The control cuts nothing off.
"""

import errno
import os
import time

from devcluster import DevCluster, PromiseBroken, run_script

FILE_SIZE = 16 << 20
TIMEOUT = 30


def check(is_control: bool) -> None:
    with DevCluster("--shards", "4", "--capacity", "256MiB") as cluster:
        paths = [cluster.east / f"file-{index}" for index in range(32)]
        try:
            for path in paths:
                path.write_bytes(os.urandom(FILE_SIZE))
            raise RuntimeError("the volume accepted twice its capacity")
        except OSError as error:
            if error.errno != errno.ENOSPC:
                raise
        if not is_control:
            cluster.inject_fault("partition", "europe-0")
        for path in paths:
            path.unlink(missing_ok=True)
        start_time = time.monotonic()
        while True:
            try:
                (cluster.west / "new").write_bytes(os.urandom(FILE_SIZE))
                break
            except OSError as error:
                if error.errno != errno.ENOSPC or time.monotonic() - start_time > 5 * TIMEOUT:
                    raise
                time.sleep(1)
        duration = time.monotonic() - start_time
        cluster.inject_fault("heal", "all")
        print(f"saved after {duration:.1f} s")
        if duration > TIMEOUT:
            raise PromiseBroken(f"a save within {TIMEOUT} s of the deletions", f"one after {duration:.1f} s")


run_script(check)
