"""In a full tenant, a descriptor that has written its file cannot replace the file's tail.

Trigger: the limit is below the usage. A program updates a header, truncates the file after it, and 5 s later writes as many bytes as it has removed.
It does so again without the wait, with posix_fallocate, and across a restart of the daemon.
Promise: a quota refuses only growth, so an overwrite of the same size succeeds.
Expected: no call fails, and the file has the new content. With --control, the truncation precedes the update of the header.
"""

import os
import time

from devcluster import DevCluster, PromiseBroken, run_script

HEADER, FILE_SIZE = b"header", 4 << 20


def check(is_control: bool) -> None:
    with DevCluster("--shards", "1") as cluster:
        directory = cluster.east / "blog"
        directory.mkdir()
        (directory / "image").write_bytes(b"o" * FILE_SIZE)
        (directory / "archive").write_bytes(b"a" * (3 * FILE_SIZE))
        cluster.run_kivo("quota", "set", "/blog", "--size", "8MiB")
        steps_before_write = {
            "wait": lambda descriptor: (os.fsync(descriptor), time.sleep(5)),  # The shard gives up the freed share.
            "buffered": lambda descriptor: None,
            "allocation": lambda descriptor: os.posix_fallocate(descriptor, 0, FILE_SIZE),
            "restart": lambda descriptor: (os.fsync(descriptor), cluster.restart_daemon("east-0")),
        }
        for name, run_step in steps_before_write.items():
            tail = os.urandom(FILE_SIZE - len(HEADER))
            try:
                with open(directory / "image", "r+b", buffering=0) as file:
                    if is_control:
                        file.truncate(len(HEADER))
                    file.write(HEADER)
                    file.truncate()
                    run_step(file.fileno())
                    file.write(tail)
            except OSError as error:
                raise PromiseBroken(f"an overwrite without an error ({name})", str(error)) from error
            if (content := (cluster.west / "blog/image").read_bytes()) != HEADER + tail:
                raise PromiseBroken(f"the {FILE_SIZE} bytes of the overwrite ({name})", f"{len(content)} other bytes")


run_script(check)
