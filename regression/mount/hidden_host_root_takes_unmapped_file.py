"""A hidden root of a user namespace takes a file of a user that it does not map, if it is the host's user 0.

This is hidden_namespace_root_takes_foreign_file with --host-root; that script has the trigger and the control.
"""

import runpy
import sys
from pathlib import Path

sys.argv.append("--host-root")
runpy.run_path(str(Path(__file__).with_name("hidden_namespace_root_takes_foreign_file.py")))
