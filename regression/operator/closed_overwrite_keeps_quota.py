"""Trigger: a file fills its tenant. europe-0 overwrites it with O_TRUNC and one byte, and closes it, while its traffic is delayed by 700 ms.
After that close has returned, east saves 2 MiB.
Expected: the save succeeds, because an emptied file counts with its previous size only until the descriptor's last close.
The control empties the file by truncate(2), which reserves nothing, under the same delay.
"""

import errno
import os

from devcluster import DevCluster, PromiseBroken, run_script
from lost_uploads import TriggerMissed, repeat_missed_trigger
from tenant_mounts import get_errno

MIB = 1 << 20
ROUND_COUNT = 3


def check(is_control):
    with DevCluster("--shards", "1") as cluster:
        for index in range(ROUND_COUNT):
            site = f"site{index}"
            (cluster.east / site).mkdir()
            cluster.run_kivo("quota", "set", f"/{site}", "--size", "8MiB")
            (cluster.europe / site / "cache").write_bytes(bytes(8 * MIB))
            with open(cluster.east / site / "upload", "wb", buffering=0) as upload:
                os.fsync(upload.fileno())
                cluster.inject_fault("delay", "europe-0>*", "700ms")
                if is_control:
                    os.truncate(cluster.europe / site / "cache", 0)
                if code := get_errno(lambda: (cluster.europe / site / "cache").write_bytes(b"x")):
                    raise TriggerMissed(f"the delayed overwrite failed with {errno.errorcode[code]}")
                if code := get_errno(lambda: upload.write(bytes(2 * MIB))):
                    raise PromiseBroken("a save of 2 MiB in a tenant that uses 1 byte of 8 MiB", f"{errno.errorcode[code]} in round {index}")
            cluster.inject_fault("heal", "all")


run_script(repeat_missed_trigger(check))
