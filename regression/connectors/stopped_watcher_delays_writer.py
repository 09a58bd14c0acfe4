"""A stopped `kivo watch` delays the next change of its directory by 3 s.

Trigger: the watcher gets SIGSTOP (as by Ctrl-Z) 20 s after it is ready. The control leaves it running.
Promise: a watcher that is slow or stopped delays no writer.
Expected: a save in the directory, by a mount of the same region, takes under 1.5 s.
Actual: it waits until the watcher's lease on the listing of its start expires.
"""

import signal
import subprocess
import time

from devcluster import KIVO, DevCluster, PromiseBroken, run_script


def check(is_control: bool) -> None:
    with DevCluster("--shards", "4") as cluster:
        directory = cluster.west / "spool"
        directory.mkdir()
        (directory / "first").write_text("saved")
        arguments = [KIVO, "watch", "--json", "--config", cluster.directory / "clients/west/client.yaml", "/spool"]
        watcher = subprocess.Popen(arguments, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL)
        try:
            watcher.stdout.readline()
            time.sleep(20)
            if not is_control:
                watcher.send_signal(signal.SIGSTOP)
            start_time = time.monotonic()
            (directory / "second").write_text("saved")
            duration = time.monotonic() - start_time
        finally:
            watcher.kill()
        print(f"the save took {duration:.2f} s")
        if duration > 1.5:
            raise PromiseBroken("a save in under 1.5 s", f"{duration:.1f} s")


run_script(check)
