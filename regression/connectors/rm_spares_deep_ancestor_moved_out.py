"""`kivo rm -r` must spare a directory that is moved out of the tree from a level that its path checks do not name.

Runs rm_empties_deep_directory_moved_out with `project` at level 80. It guards the ancestry checks; no release has failed it.
"""

import runpy
import sys
from pathlib import Path

sys.argv.append("--deep")
runpy.run_path(str(Path(__file__).with_name("rm_empties_deep_directory_moved_out.py")))
