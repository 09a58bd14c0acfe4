"""After a daemon restart, a hidden caller's failed exclusive create must not detach the mount on a file that has one name.

This is hidden_caller_detaches_mount_on_hard_link with --one-name and --at-once; that script has the trigger and the control.
"""

import runpy
import sys
from pathlib import Path

sys.argv += ["--one-name", "--at-once"]
runpy.run_path(str(Path(__file__).with_name("hidden_caller_detaches_mount_on_hard_link.py")))
