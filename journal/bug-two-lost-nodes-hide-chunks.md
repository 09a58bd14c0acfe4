# Replacing two lost nodes hid missing chunks

- **Found by** an independent test of the operator's procedures.
- **Symptom.** `kivo status` was healthy, and `kivo node remove` succeeded, while saved chunks existed only on two nodes that were out.
- **Cause.** [An earlier fix](bug-lost-node-fills-neighbour.md) refilled both from the third copy, which was incomplete.
- **Fix.** That part is undone. It cannot be made right: the two may have acknowledged a chunk just before they failed, and the third store is the same whether they did or not.
- **Tests.** `TestTwoLostNodesKeepTheGroupsThatTheyShare`, `two_out_nodes_hide_missing_chunks`.
- **Cost.** Groups that two lost nodes share keep one copy until one of them starts, if need be on an empty disk. [A later fix](bug-two-dead-nodes-stay.md) asks the shards instead.
  An independent test showed the same soon after an upgrade, for nodes that hold shards: they share groups until the swaps towards colocation have ended.
