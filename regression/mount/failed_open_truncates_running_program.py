"""An open that fails with ETXTBSY still truncates the file in every region.

Trigger: open with O_RDONLY | O_TRUNC of a program that is running on the same mount.
Expected: ETXTBSY and an unchanged file, as on a local disk. Actual: ETXTBSY and a size of 0, because the daemon truncates
in OPEN, which precedes the kernel's check. --control opens with O_WRONLY | O_TRUNC, which the kernel checks first.
"""

import errno
import os
import shutil
import subprocess
import time

from devcluster import DevCluster, PromiseBroken, run_script


def check(is_control: bool) -> None:
    with DevCluster("--shards", "4") as cluster:
        path = shutil.copy(str(shutil.which("sleep")), cluster.east / "sleep")
        saved_size = os.stat(path).st_size
        with subprocess.Popen([path, "5"]):
            time.sleep(1)
            try:
                os.close(os.open(path, (os.O_WRONLY if is_control else os.O_RDONLY) | os.O_TRUNC))
                return
            except OSError as error:
                if error.errno != errno.ETXTBSY:
                    raise
        if (size := os.stat(cluster.west / "sleep").st_size) != saved_size:
            raise PromiseBroken(f"{saved_size} bytes after ETXTBSY", f"{size} bytes")


run_script(check)
