"""mkdir of a moved directory must fail with EEXIST, also on a mount in a user namespace.

Trigger and --control: those of mkdir_of_moved_directory_is_stale.
Actual: some calls fail with ESTALE, because the daemon cannot read the kernel stack that identifies their lookup.
"""

import os
import runpy
import sys
from pathlib import Path

WRAPPER = ["unshare", "--user", "--map-root-user", "--mount"]

if "--wrapped" not in sys.argv:
    os.execvp(WRAPPER[0], [*WRAPPER, *sys.orig_argv, "--wrapped"])
runpy.run_path(str(Path(__file__).with_name("mkdir_of_moved_directory_is_stale.py")))
