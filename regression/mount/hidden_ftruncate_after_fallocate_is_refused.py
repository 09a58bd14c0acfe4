"""Trigger: a hidden caller preallocates a file, another mount saves a change of its size, and the caller truncates it to the preallocated size.
Expected: success. Actual: EIO, because the kernel sends the same request after a failed asynchronous write. The control's caller is visible.
"""

import runpy
import sys
from pathlib import Path

sys.argv += ["--saved"]
runpy.run_path(str(Path(__file__).with_name("hidden_ftruncate_after_fallocate_has_no_effect.py")))
