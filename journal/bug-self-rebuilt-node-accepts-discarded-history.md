# A node that rebuilt by itself after a restore accepts the discarded history (open)

- **Found by** an independent test of the fixes for restores.
- **Symptom.** Two regions were restored, and the third rebuilt by itself. Nodes that were added after the backup started while one restored node was down.
  The other restored node discarded its replicas, the control log had no leader, and a file that was saved after the restore gave `EIO`.
- **Cause** (from the code). `advance` has no rebuild source for an abandoned or running disk, so `excludeOtherHistories` marks no peer, and the new generation verifies the added nodes.
  The restored nodes must list them: the backup has version 1 of the map, and `cluster.yaml` is the current one.
- **Not tried.** Marking every peer as foreign that has not abandoned this disk. Wiping the unrestored node, or the added nodes, avoids the bug.
- **Test.** `self_rebuilt_node_accepts_discarded_history` is expected to fail.
