"""Trigger: as in reused_node_ids_delete_restored_chunks, but the cluster.yaml beside admin.yaml is restored too, so nothing records the IDs of the ignored nodes.
Expected: a node that was added after the backup is ignored, so the restored files stay readable.
Actual: the ignored nodes pass for the new nodes with their IDs, and delete the files' chunks. The control adds no node after the restore.
"""

import runpy
import sys
from pathlib import Path

sys.argv += ["--restore-configuration"]
runpy.run_path(str(Path(__file__).with_name("reused_node_ids_delete_restored_chunks.py")))
