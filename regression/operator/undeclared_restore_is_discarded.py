"""After a restore without `kivo node new-history`, the nodes that missed it must not make the restored nodes discard their replicas.

This is added_nodes_destroy_running_restored_cluster with --undeclared and --restore-configuration;
that script has the trigger and the control.
"""

import runpy
import sys
from pathlib import Path

sys.argv += ["--undeclared", "--restore-configuration"]
runpy.run_path(str(Path(__file__).with_name("added_nodes_destroy_running_restored_cluster.py")))
