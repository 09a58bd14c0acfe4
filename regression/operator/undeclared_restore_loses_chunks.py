"""After a restore without `kivo node new-history`, the nodes that missed it must not delete the restored chunks.

This is ignored_nodes_delete_restored_chunks with --undeclared; that script has the trigger and the control.
"""

import runpy
import sys
from pathlib import Path

sys.argv.append("--undeclared")
runpy.run_path(str(Path(__file__).with_name("ignored_nodes_delete_restored_chunks.py")))
