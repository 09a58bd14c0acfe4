# Replacing lost nodes filled a neighbour, or never began

- **Found by** an independent test of the operator's procedures.
- **Symptom.** A node went out, and its neighbour filled up and kept all groups after the node's return; saves failed with `ENOSPC`.
  With lost nodes in two regions, their shared groups stayed at one copy, and `kivo node remove` never returned.
- **Cause.** Moves ignored free space. A move off a live node needed that node to be complete, which a full one never is. A move off a lost node needed both other nodes.
- **Fix.** A group moves only to a node with space for its share. A full source need not be complete. Another lost node does not block a move.
- **Tests.** `TestNoPlacementGroupMovesToANodeWithoutSpace`, `TestFullNodeThatCannotRefillIsRelieved`, `TestLostNodesOfTwoRegionsAreBothReplaced`, `out_node_leaves_volume_full`, `two_dead_nodes_block_each_other`.
- **Cost** (reasoned). Groups that do not fit keep two copies until the node returns or one is added. After two nodes of a group are replaced,
  an upload that only those two had stored, and whose client died before confirming it, is rolled back instead of waiting for their return.
