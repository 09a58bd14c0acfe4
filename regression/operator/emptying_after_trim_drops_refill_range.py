"""Trigger: no fault. A tenant's only file has 6 MiB, and its limit is 1 MiB. One descriptor writes a header, truncates the file to 2 MiB
and then to 0, and writes the 6 MiB again.
Promise (docs/operations/tenants.md, Quotas): "While a descriptor is open, its mount can write again what that descriptor has removed, unless other files have taken the space."
Expected: every write succeeds. The control leaves out the first truncation.
"""

import os
import time

from devcluster import DevCluster, PromiseBroken, run_script

MIB = 1 << 20


def check(is_control: bool) -> None:
    with DevCluster("--shards", "2") as cluster:
        path, content = cluster.east / "site/table", os.urandom(6 * MIB)
        path.parent.mkdir()
        path.write_bytes(content)
        cluster.run_kivo("quota", "set", "/site", "--size", "1MiB")
        time.sleep(4)  # The write lease ends, and with it the previous allowance.
        with path.open("r+b", buffering=0) as file:
            file.write(content[:100])
            for size in (0,) if is_control else (2 * MIB, 0):
                file.truncate(size)
                os.fsync(file.fileno())
            offset = 0
            try:
                while offset < len(content):
                    offset += os.pwrite(file.fileno(), content[offset : offset + 65536], offset)
            except OSError as error:
                raise PromiseBroken(f"{len(content)} bytes to be written again", f"{error} after {offset}") from None


run_script(check)
