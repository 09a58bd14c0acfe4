"""The first draft of a tempnam file replaces a saved file after its second file_put_contents was lost.

This is php_tempnam_through_bind_mount_replaces_file.py with --rewrite.
"""

import runpy
import sys
from pathlib import Path

sys.argv.append("--rewrite")
runpy.run_path(str(Path(__file__).with_name("php_tempnam_through_bind_mount_replaces_file.py")))
