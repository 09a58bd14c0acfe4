"""Trigger: no fault. Two files of 4 MiB are open in a tenant with a limit of 5 MiB. Each descriptor writes a header and truncates its file to 1 MiB.
The first file is written again to its previous size, and then the second. No file ever exceeds its previous size.
Promise (docs/operations/tenants.md, Quotas): "While a descriptor is open, its mount can write again what that descriptor has removed, unless other files have taken the space."
Expected: every write succeeds. The control writes the second file first.
"""

import contextlib
import os
import time

from devcluster import DevCluster, PromiseBroken, run_script

MIB = 1 << 20


def check(is_control: bool) -> None:
    with DevCluster("--shards", "2") as cluster, contextlib.ExitStack() as cleanup:
        paths, content = [cluster.east / "site/first", cluster.east / "site/second"], os.urandom(4 * MIB)
        paths[0].parent.mkdir()
        for path in paths:
            path.write_bytes(content)
        cluster.run_kivo("quota", "set", "/site", "--size", "5MiB")
        time.sleep(4)  # The write leases end, and with them the previous allowance.
        files = [cleanup.enter_context(path.open("r+b", buffering=0)) for path in paths]
        for file in files:
            file.write(content[:100])
            file.truncate(MIB)
            os.fsync(file.fileno())
        for file in reversed(files) if is_control else files:
            offset = MIB
            try:
                while offset < len(content):
                    offset += os.pwrite(file.fileno(), content[offset : offset + 65536], offset)
                os.fsync(file.fileno())
            except OSError as error:
                raise PromiseBroken(f"{len(content)} bytes in {os.path.basename(file.name)}", f"{error} after {offset}") from None


run_script(check)
