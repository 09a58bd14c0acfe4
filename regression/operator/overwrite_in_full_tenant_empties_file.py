"""In a tenant above its limit, `cp NEW OLD` with a file of the same size fails with EDQUOT, and destroys the saved file.

Trigger: the limit is set below the usage. Files of 10 KB to 4 MiB are then overwritten with as many bytes, through O_TRUNC.
The truncation and the data are separate commits, and the share that the first frees is taken away before the second.
Promise (docs/operations/tenants.md, Quotas): "Overwrites, renames and removals always succeed, and a limit may be set below the usage."
The last file is overwritten by a shell's redirection, which closes a descriptor before the program writes.
Expected: each overwrite succeeds. At least, one that fails leaves the old content.
With --control, the same files are overwritten in place, without O_TRUNC.
"""

import errno
import os
import subprocess
import time

from devcluster import DevCluster, PromiseBroken, run_script
from tenant_mounts import get_errno

MIB = 1 << 20
SIZES = [10_000, 10_000, 10_000, 100_000, 100_000, MIB, MIB, 4 * MIB, 4 * MIB]


def check(is_control: bool) -> None:
    with DevCluster("--shards", "4") as cluster:
        directory = cluster.east / "blog"
        directory.mkdir()
        for index, size in enumerate(SIZES):
            (directory / f"file-{index}").write_bytes(b"o" * size)
        (directory / "dump").write_bytes(b"o" * MIB)
        (directory / "archive").write_bytes(b"a" * (16 * MIB))
        cluster.run_kivo("quota", "set", "/blog", "--size", "16MiB")
        failures = []
        for index, size in enumerate(SIZES):

            def overwrite_file() -> None:
                with open(directory / f"file-{index}", "r+b" if is_control else "wb") as file:
                    for offset in range(0, size, 128 << 10):
                        file.write(b"n" * min(128 << 10, size - offset))

            if number := get_errno(overwrite_file):
                remaining_size = os.stat(cluster.west / f"blog/file-{index}").st_size
                failures.append(f"{errno.errorcode[number]} and {remaining_size} of {size} bytes left")
            time.sleep(0.3)
        redirection = "1<>" if is_control else ">"
        shell = subprocess.run(["sh", "-c", f'{{ sleep 2; head -c {MIB} /dev/zero; }} {redirection} "$0"', directory / "dump"], capture_output=True, text=True)
        if shell.returncode or (cluster.west / "blog/dump").read_bytes() != bytes(MIB):
            failures.append(f"the redirection: {shell.stderr.strip()}")
        if failures:
            raise PromiseBroken(f"{len(SIZES) + 1} successful overwrites", "; ".join(failures))


run_script(check)
