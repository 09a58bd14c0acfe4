"""On a mount that has only CAP_SYS_ADMIN, fstat of a directory fails with ESTALE after the caller's own fchmod. No other mount is used.

Trigger: below a private directory (mode 0700), user 33 creates a file in a subdirectory, and calls fstat, fchmod and fstat on that.
Expected: all calls succeed. The control also leaves the mount CAP_DAC_OVERRIDE.
"""

import ctypes
import os
from pathlib import Path

from devcluster import DevCluster, PromiseBroken, run_script
from extra_mount import HIDDEN_CALLERS_FLAG, ExtraMount

PR_CAPBSET_DROP, CAP_DAC_OVERRIDE, CAP_SYS_ADMIN, USER_ID = 24, 1, 21, 33
PROGRAM_SOURCE = """
import os, sys
os.chdir(sys.argv[1])
for name in "abcde":
    os.mkdir(name)
    descriptor = os.open(name, os.O_RDONLY)
    open(f"{name}/file", "w").close()
    os.fstat(descriptor)
    os.fchmod(descriptor, 0o770)
    try:
        os.fstat(descriptor)
    except OSError as error:
        print(error.strerror)
"""


def check(is_control: bool) -> None:
    with DevCluster("--shards", "4") as cluster:
        retained = {CAP_SYS_ADMIN, CAP_DAC_OVERRIDE} if is_control else {CAP_SYS_ADMIN}
        for capability in set(range(int(Path("/proc/sys/kernel/cap_last_cap").read_text()) + 1)) - retained:
            assert ctypes.CDLL(None).prctl(PR_CAPBSET_DROP, capability, 0, 0, 0) == 0
        mount = ExtraMount(cluster)
        mount.arguments.append(HIDDEN_CALLERS_FLAG)
        with mount:
            (directory := mount.path / "private").mkdir(mode=0o700)
            os.chown(directory, USER_ID, USER_ID)
            prefix = ["setpriv", f"--reuid={USER_ID}", f"--regid={USER_ID}", "--clear-groups"]
            errors = cluster.run_command(*prefix, "/usr/bin/python3", "-I", "-c", PROGRAM_SOURCE, directory).stdout.splitlines()
    if errors:
        raise PromiseBroken("5 successful calls of fstat", str(errors))


run_script(check)
