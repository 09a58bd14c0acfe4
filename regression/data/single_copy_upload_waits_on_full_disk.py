"""Trigger: west is down, europe overwrites files, and other data fills east's file system beyond the reserve for metadata.
Expected: the saves of that moment fail with ENOSPC or succeed, and their files can be deleted.
Actual: those saves and every call on their files wait until space or west returns. The control leaves west running.
"""

import runpy
import sys
from pathlib import Path

sys.argv += ["--no-metadata-space"]
runpy.run_path(str(Path(__file__).with_name("single_copy_upload_blocks_file.py")))
