"""A stopped `kivo watch` delays the next change of its directory by 3 s.

Trigger: the watcher gets SIGSTOP (as by Ctrl-Z) 20 s after it is ready. The control leaves it running.
Promise: a watcher that is slow or stopped delays no writer.
Expected: a save in the directory, by a mount of the same region, takes under 1.5 s.
Actual: it waits until the watcher's lease on the listing of its start expires.
"""

import contextlib
import signal
import subprocess
import time

from devcluster import KIVO, DevCluster, PromiseBroken, run_script

# The lease delays every round, and a busy machine does not.
ROUND_COUNT = 4


def check(is_control: bool) -> None:
    with DevCluster("--shards", "4") as cluster, contextlib.ExitStack() as cleanup:
        watchers = {}
        for index in range(ROUND_COUNT):
            directory = cluster.west / f"spool-{index}"
            directory.mkdir()
            (directory / "first").write_text("saved")
            arguments = [KIVO, "watch", "--json", "--config", cluster.directory / "clients/west/client.yaml", f"/{directory.name}"]
            watchers[directory] = subprocess.Popen(arguments, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True)
            cleanup.callback(watchers[directory].kill)
            assert '"ready"' in watchers[directory].stdout.readline()
        time.sleep(20)
        durations = []
        for directory, watcher in watchers.items():
            if not is_control:
                watcher.send_signal(signal.SIGSTOP)
            start_time = time.monotonic()
            (directory / "second").write_text("saved")
            durations.append(round(time.monotonic() - start_time, 2))
        print(f"seconds for each save: {durations}")
        if min(durations) > 1.5:
            raise PromiseBroken("a save in under 1.5 s", f"{durations}")


run_script(check)
