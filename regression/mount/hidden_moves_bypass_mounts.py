"""The mounts below moved directories must be at their new paths, also for a caller that /proc hides.

Trigger and --control: those of consecutive_moves_bypass_mounts, on a daemon with its own PID namespace.
Actual: a lookup in the busy parent may be that of a rename, so the directory gets a second node, without the mounts.
"""

import runpy
import sys
from pathlib import Path

sys.argv.append("--hidden")
runpy.run_path(str(Path(__file__).with_name("consecutive_moves_bypass_mounts.py")))
