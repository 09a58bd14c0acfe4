"""The mounts below moved directories must be at their new paths, also on a mount without CAP_DAC_READ_SEARCH.

Trigger and --control: those of consecutive_moves_bypass_mounts.
Actual: the daemon cannot confirm a move while the new parent is busy, so directories get second nodes, without the mounts.
"""

import os
import runpy
import sys
from pathlib import Path

WRAPPER = ["setpriv", "--bounding-set=-dac_read_search", "--inh-caps=-dac_read_search"]

if "--wrapped" not in sys.argv:
    os.execvp(WRAPPER[0], [*WRAPPER, *sys.orig_argv, "--wrapped"])
runpy.run_path(str(Path(__file__).with_name("consecutive_moves_bypass_mounts.py")))
