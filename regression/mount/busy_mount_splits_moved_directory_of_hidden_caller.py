"""Two descriptors of a hidden caller both lock a directory that another mount has moved, if local renames keep the mount busy.

This is busy_mount_splits_moved_directory with --hidden; that script has the trigger and the control.
"""

import runpy
import sys
from pathlib import Path

sys.argv.append("--hidden")
runpy.run_path(str(Path(__file__).with_name("busy_mount_splits_moved_directory.py")))
