# The loss of one node per shard can lose file data (open)

- **Found by** an independent test of the operator's procedures.
- **Symptom.** With two nodes per region and a slow third region, two nodes that share no shard lost their disks right after some saves. 35 of 200 saved files were unreadable.
- **Cause.** Chunks are placed by placement group, not by shard. Two nodes of different regions share groups, and those two alone acknowledge an upload.
- **Not fixed.** The options were reasoned, and none was built.

  | Option | Verdict |
  |---|---|
  | Wait for the third copy | An upload must succeed with a region down, so two nodes still acknowledge it then. It only narrows the window, and every save pays the longest round trip. |
  | Place each group on the three nodes of a shard | Holds only if a node without a shard stores no data, so nodes beyond the shard count would add no space. It moves most data of every existing cluster, and fails during each move, because a group and its shard cannot move atomically. |

  The documents now state what holds: one region, or one node per shard and per placement group.
- **Test.** `one_node_per_shard_loses_chunks`, which is expected to fail.
