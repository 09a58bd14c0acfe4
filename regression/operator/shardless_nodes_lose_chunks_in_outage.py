"""Trigger: with more nodes per region than shards, files are saved while europe is cut off. Then two nodes without a shard lose their disks.
Expected: saved data survives, since no shard has lost a node in east or west.
Actual: files whose `close` succeeded lose both copies. The control wipes one node.
"""

import runpy
import sys
from pathlib import Path

sys.argv += ["--shardless", "--partition"]
runpy.run_path(str(Path(__file__).with_name("one_node_per_shard_loses_chunks.py")))
