"""After another mount's chown, the new owner cannot change the mode through an older descriptor.

Trigger: east opens a file for writing, west gives it to a user, and that user calls fchmod on east; no fault.
Expected: success. Actual: EPERM, because setattr_prepare checks the kernel's copy of the owner and sends no request.
--control calls chown on east. --readable opens the file for reading, which passes.
"""

import os
import sys

from devcluster import DevCluster, PromiseBroken, run_script

NOBODY_ID = 65534


def check(is_control: bool) -> None:
    with DevCluster("--shards", "4") as cluster:
        (cluster.west / "file").touch()
        descriptor = os.open(cluster.east / "file", os.O_RDONLY if "--readable" in sys.argv else os.O_WRONLY)
        os.chown((cluster.east if is_control else cluster.west) / "file", NOBODY_ID, NOBODY_ID)
        os.seteuid(NOBODY_ID)
        try:
            os.fchmod(descriptor, 0o600)
        except PermissionError as error:
            raise PromiseBroken("fchmod to succeed", str(error)) from None
        finally:
            os.seteuid(0)
            os.close(descriptor)


run_script(check)
