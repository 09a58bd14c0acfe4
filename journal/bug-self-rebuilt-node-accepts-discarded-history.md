# A node that rebuilt by itself after a restore accepts the discarded history

**Since.** A restore is [declared](declared-restores.md) in version 4, and only an operator abandons a node. The tests of automatic
abandonment were deleted or rewritten.

- **Found by** an independent test of the fixes for restores.
- **Symptom.** Two regions were restored, and the third rebuilt by itself. Nodes that were added after the backup started while one restored node was down.
  The other restored node discarded its replicas, the control log had no leader, and a file that was saved after the restore gave `EIO`.
- **Cause** (from the code). `advance` had no rebuild source for an abandoned disk, so `excludeOtherHistories` marked no peer, and the new generation verified the added nodes.
  The restored nodes must list them: the backup has version 1 of the map, and `cluster.yaml` is the current one.
- **Fix.** The peers that have abandoned the disk are its source. Any other peer is foreign until a trusted one has verified it.
- **Test.** `self_rebuilt_node_accepts_discarded_history`.
- **Cost** (reasoned). One more exchange before the rebuilt node trusts another peer.
- **Remains** (reasoned). A running disk that is found to be old, and that no peer has abandoned, still marks no peer.
