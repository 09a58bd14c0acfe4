"""Renames from other shards onto one name hold it for two commits each, so the last of 600 waits over 30 s."""

import runpy
import sys
from pathlib import Path

sys.argv.append("--renamed")
runpy.run_path(str(Path(__file__).with_name("many_writers_wait_over_30_seconds.py")))
