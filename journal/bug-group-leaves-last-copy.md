# A placement group left the node with its last copy

- **Found by** an independent test of [an earlier fix](bug-two-dead-nodes-stay.md).
- **Symptom.** While one region was catching up, a node of each other region failed. `kivo node remove` succeeded for both, and saved chunks had no copy.
- **Causes.** A node whose disk completes no writes counts as lost, but still answers reads, and the check counted its copies.
  And if the second node failed after the first was replaced, the successor counted as a copy although it was still refilling, so no check ran.
- **Fix.** A group leaves a lost node only if both other nodes have all that their regions acknowledged, or if every referenced chunk was found on nodes that are not lost.
- **Tests.** `two_hung_nodes_pass_for_last_copy`, `second_lost_node_skips_last_copy_check`, `TestGroupLeavesLostNodeBesideRefillingOneOnlyIfVerified`.
- **Cost** (reasoned). Reports count refilling groups per node, so all groups that a lost node shares with a refilling one wait for a scan of all extents.
  The second of two lost nodes waits for a second scan, at least 10 s after the first.
