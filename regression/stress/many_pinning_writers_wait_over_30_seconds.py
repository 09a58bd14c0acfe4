"""Writers that pin the write lease of one file take turns, so the last of 600 waits over 30 s.

A mount pins it for a mapping, and for a change of size or attributes beside an O_RDWR descriptor.
"""

import runpy
import sys
from pathlib import Path

sys.argv.append("--pinned")
runpy.run_path(str(Path(__file__).with_name("many_writers_wait_over_30_seconds.py")))
