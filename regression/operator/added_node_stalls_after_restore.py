"""Trigger: nodes that were added after a backup start beside the restored, running cluster, whose cluster.yaml lists them.
Expected: once they are wiped they rebuild, and the volume is healthy.
Actual: one of them can stay without a leader for the shards that move to it. The control leaves the added nodes stopped.
"""

import runpy
import sys
from pathlib import Path

sys.argv += ["--expect-healthy"]
runpy.run_path(str(Path(__file__).with_name("added_nodes_destroy_running_restored_cluster.py")))
