"""Trigger: one bit flips in the state of one shard, both on east and on west. All three logs and europe's state are intact.
Expected: both are repaired from europe.
Actual: both give up their votes, and the shard never has a quorum again. The control damages only east.
"""

import runpy
import sys
from pathlib import Path

sys.argv += ["--same-shard"]
runpy.run_path(str(Path(__file__).with_name("two_damaged_blocks_destroy_all_shards.py")))
