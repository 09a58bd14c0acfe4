"""A listing fails with EIO if the daemon dies between two of its requests, although nothing was lost.

Trigger: a program has read the first entry of a large directory, and the daemon restarts. It does so again halfway.
Expected: the listing has every name once. The control has no restart.
"""

import itertools
import os
from concurrent.futures import ThreadPoolExecutor

from devcluster import DevCluster, PromiseBroken, run_script

# These need several calls of getdents with the C library's buffer of 128 KiB.
NAMES = [f"{index // 10:03}" + "n" * 240 + str(index % 10) for index in range(1100)]


def check(is_control: bool) -> None:
    with DevCluster("--shards", "4") as cluster:
        (directory := cluster.east / "directory").mkdir()
        with ThreadPoolExecutor(16) as executor:
            list(executor.map(lambda name: (directory / name).touch(), NAMES))
        with os.scandir(directory) as entries:
            names = [next(entries).name]
            try:
                for entry_count in (len(NAMES) // 2, None):
                    if not is_control:
                        cluster.restart_daemon("east-0")
                    names += [entry.name for entry in itertools.islice(entries, entry_count)]
            except OSError as error:
                raise PromiseBroken(f"{len(NAMES)} names", str(error)) from error
        if sorted(names) != NAMES:
            raise PromiseBroken(f"{len(NAMES)} names, each once", f"{len(names)} names")


run_script(check)
