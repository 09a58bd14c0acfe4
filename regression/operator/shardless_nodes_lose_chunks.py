"""Trigger: with more nodes per region than shards and a slow link to europe, two nodes without a shard lose their disks right after some saves.
Expected: saved data survives, since no shard has lost a node.
Actual: files whose `close` succeeded lose both copies. The control wipes one node.
"""

import runpy
import sys
from pathlib import Path

sys.argv += ["--shardless"]
runpy.run_path(str(Path(__file__).with_name("one_node_per_shard_loses_chunks.py")))
