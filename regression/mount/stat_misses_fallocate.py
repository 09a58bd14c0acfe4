"""Trigger: a caller that wakes late extends a file with fallocate. Other processes call stat in west, and then on the caller's mount.
Expected: the second stat never returns a smaller size than the first. --control extends the file with truncate.
"""

import runpy
import sys
from pathlib import Path

if "--control" not in sys.argv:
    sys.argv += ["--visible", "--fallocate"]
runpy.run_path(str(Path(__file__).with_name("hidden_stat_misses_extension.py")))
