"""An idle mount detaches a nested mount when another mount exchanges two open directories.

This is directory_moved_back_loses_nested_mount with --exchange; that script has the trigger and the control.
"""

import runpy
import sys
from pathlib import Path

sys.argv.append("--exchange")
runpy.run_path(str(Path(__file__).with_name("directory_moved_back_loses_nested_mount.py")))
