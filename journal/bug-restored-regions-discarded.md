# One unrestored node destroyed a restored cluster

**Since.** A restore is [declared](declared-restores.md) in version 4, and only an operator abandons a node. The tests of automatic
abandonment were deleted or rewritten.

- **Found by** independent tests of the operator's procedures.
- **Symptom.** After a restore, a node that had kept its disk, or was added after the backup, answered. The restored nodes discarded all replicas, and no quorum formed again.
- **Cause.** One peer's answer sufficed to discard a disk, although rebuilding needs two intact regions.
- **Fix.** A conflicting peer is ignored until the third region has compared itself with it. If that region agrees with the peer, the node rebuilds. If it conflicts too, the peer is abandoned once the two have started to run; before that, nothing is discarded. A node outside the map decides nothing.
- **Tests.** `TestTwoRestoredRegionsPrevailOverALatePeer`, `TestTwoRestoredRegionsDiscardNothingBeforeTheyRun`, `unrestored_node_destroys_restored_cluster`, `added_node_destroys_restored_cluster`.
- **Cost** (reasoned). Up to a second more before a rolled-back node rebuilds.
