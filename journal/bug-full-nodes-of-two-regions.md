# Full nodes in two regions

| | A volume with space refused every save | Added nodes received nothing |
|---|---|---|
| Found by | a review of [colocation](bug-one-node-per-shard.md) | an independent test of the operator's procedures |
| Symptom | `statfs` showed 405 MiB free. `write` accepted 5 MiB, and `close` lost them with `ENOSPC`. | Two regions were full, and each got a node. Saves still failed. |
| Cause | Only a full region counted as a full volume. But with colocation, one full node in each of two regions can cover all groups. | Both full nodes lacked the chunks of a failed rewrite, and the move off each waited for the other to catch up. |
| Fix | The volume is full once each group has a full node. A node's space counts only as far as its partners have space. | A move off a full node waits for no full node. The source keeps its copy, as always. |
| Tests | `full_nodes_of_two_regions_lose_writes`, `TestVolumeIsFullOnceEachGroupHasAFullNode` | `two_full_regions_ignore_added_nodes`, `TestFullNodesOfTwoRegionsDoNotWaitForEachOther` |

- **Related.** An upload that chose a group just before it filled failed although others had space. It now continues in another group.
  `TestUploadLeavesAFullGroupWhileAnotherHasSpace` shows that; four scripts on real processes did not.
- **Cost** (reasoned). `ENOSPC` can come up to 3 s later.
- **Remains.** Shares ignore capacity, so the larger nodes' space stays unused until a node is added.
