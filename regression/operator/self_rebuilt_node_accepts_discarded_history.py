"""This is wiped_node_accepts_discarded_history with --self-rebuilt; that script has the trigger and the control."""

import runpy
import sys
from pathlib import Path

sys.argv.append("--self-rebuilt")
runpy.run_path(str(Path(__file__).with_name("wiped_node_accepts_discarded_history.py")))
