"""Trigger: two nodes that share placement groups, but no shard, die within one out timeout.
Expected: the data of each is rebuilt on another node of its region.
Actual: the shared groups keep one copy, and `kivo node remove` waits, unless a check shows that the third copy is complete.
"""

import runpy
import sys
from pathlib import Path

sys.argv += ["--shardless"]
runpy.run_path(str(Path(__file__).with_name("two_dead_nodes_block_each_other.py")))
