# An unrestored node waited for nodes that were added after the backup

**Since.** A restore is [declared](declared-restores.md) in version 4, and only an operator abandons a node. The tests of automatic
abandonment were deleted or rewritten.

- **Found by** an independent test of the fixes for restores.
- **Symptom.** Two restored regions ran, and the third started unrestored. It waited for the stopped, added nodes to confirm its disk, and did not rebuild until it was restarted.
- **Cause** (from the code and the logs). It had both restored nodes' answers before they abandoned it. It sends no position before it is validated,
  so they never answered again, and it did not ask verified peers again.
- **Fix.** A node that awaits a witness asks all peers in each maintenance round.
- **Tests.** `unrestored_node_waits_for_added_nodes`, `TestNodeThatAwaitsAWitnessAsksVerifiedPeersAgain`.
- **Cost** (reasoned). Each peer sends a waiting node one answer, with the cluster map, per round.
