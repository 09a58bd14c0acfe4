"""A file that is emptied while it has a buffered extension keeps only the quota of its committed size, so its rewrite fails.

Trigger: no fault. A program extends a saved file of 4 MiB by 256 KiB, and empties it with ftruncate within 1 s. Another file
then takes the rest of the tenant's quota, and the program writes the previous 4.25 MiB again.
Promise (docs/operations/tenants.md, Quotas): an emptied file "counts with its previous size until it has that size again", "so its writer can fill it again".
Expected: the rewrite succeeds.
With --control, fsync precedes the truncation.
"""

import contextlib
import os

from devcluster import DevCluster, PromiseBroken, run_script

SAVED_SIZE, EXTENSION_SIZE = 4 << 20, 256 << 10


def check(is_control: bool) -> None:
    with DevCluster("--shards", "1") as cluster:
        directory = cluster.east / "blog"
        directory.mkdir()
        cluster.run_kivo("quota", "set", "/blog", "--size", "8MiB")
        descriptor = os.open(directory / "state", os.O_RDWR | os.O_CREAT)
        os.write(descriptor, b"s" * SAVED_SIZE)
        os.fsync(descriptor)
        os.write(descriptor, b"s" * EXTENSION_SIZE)
        if is_control:
            os.fsync(descriptor)
        previous_size = os.lseek(descriptor, 0, os.SEEK_CUR)
        os.ftruncate(descriptor, 0)
        os.fsync(descriptor)
        with open(directory / "other", "wb", buffering=0) as other, contextlib.suppress(OSError):
            for _ in range(32):
                other.write(b"o" * EXTENSION_SIZE)
                os.fsync(other.fileno())
        try:
            for offset in range(0, previous_size, EXTENSION_SIZE):
                os.pwrite(descriptor, b"n" * EXTENSION_SIZE, offset)
                os.fsync(descriptor)
        except OSError as error:
            raise PromiseBroken(f"a rewrite of {previous_size} bytes", f"{error.strerror} at offset {offset}") from None
        finally:
            os.close(descriptor)


run_script(check)
