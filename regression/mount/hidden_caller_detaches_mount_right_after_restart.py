"""In the first 3 s of a restarted daemon, a hidden caller's failed exclusive create detaches the mount on a hard-linked file.

This is hidden_caller_detaches_mount_on_hard_link with --at-once; that script has the trigger and the control.
"""

import runpy
import sys
from pathlib import Path

sys.argv.append("--at-once")
runpy.run_path(str(Path(__file__).with_name("hidden_caller_detaches_mount_on_hard_link.py")))
