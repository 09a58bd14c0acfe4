"""Trigger: west appends to a log. A hidden caller calls fallocate, and within 0.1 s submits an asynchronous write from a NULL buffer.
Expected: the log keeps west's record. Actual: the daemon takes the kernel's rollback for an ftruncate. --control omits fallocate.
"""

import runpy
import sys
from pathlib import Path

sys.argv += ["--fallocate"]
runpy.run_path(str(Path(__file__).with_name("hidden_rollback_after_probe_truncates_file.py")))
