"""Trigger: a write of west's daemon to a file with O_SYNC is delayed by 6 s in the network, and the daemon gets SIGTERM.
After that call has returned, east reads the file.
Expected: the write precedes that read, or never applies.
Actual: the exiting daemon fails the call at once, and the write applies after the read. With --control east reads 8 s after the error.
"""

import runpy
import sys
from pathlib import Path

sys.argv += ["--terminate"]
runpy.run_path(str(Path(__file__).with_name("dead_daemons_write_applies_after_error.py")))
