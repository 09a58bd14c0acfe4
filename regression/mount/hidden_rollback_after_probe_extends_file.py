"""Trigger: west truncates a log. A hidden caller reads security.capability, and submits an asynchronous write from a NULL buffer.
Expected: the log stays short. Actual: the kernel's rollback extends it with zeros. --control reads no attribute.
"""

import runpy
import sys
from pathlib import Path

sys.argv += ["--truncation"]
runpy.run_path(str(Path(__file__).with_name("hidden_rollback_after_probe_truncates_file.py")))
