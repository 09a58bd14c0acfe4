"""A file whose mapping was synced cannot be renamed after its mount has stopped cleanly.

Trigger: a program on europe stores through a shared mapping and calls msync. The mount gets SIGTERM while the file is mapped.
A second mapping gets no msync, so the stop must write it back.
Expected: east renames both files, because no write was lost. --control unmaps them before the stop.
"""

import mmap
import os

from devcluster import DevCluster, PromiseBroken, run_script


def check(is_control: bool) -> None:
    with DevCluster("--shards", "4") as cluster:
        mappings = {}
        for name in ("synced", "dirty"):
            (cluster.east / name).write_bytes(b"old")
            with open(cluster.europe / name, "r+b") as file:
                mappings[name] = mmap.mmap(file.fileno(), 3)
            mappings[name][:] = b"new"
            if name == "synced":
                mappings[name].flush()
            if is_control:
                mappings[name].close()
        cluster.inject_fault("stop", "europe-0")
        for name in mappings:
            try:
                os.rename(cluster.east / name, cluster.east / f"{name}.1")
            except OSError as error:
                raise PromiseBroken(f"the rename of {name} to succeed", error.strerror) from error
            if (content := (cluster.east / f"{name}.1").read_bytes()) != b"new":
                raise PromiseBroken(f"b'new' in {name}.1", repr(content))


run_script(check)
