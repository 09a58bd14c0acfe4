# One damaged block discarded all replicas of a node

- **Found by** an independent test of consensus.
- **Symptom.** A flipped bit in one shard on east, and one in another shard on west, left no group with a quorum. With a truncated table or a lost format marker, the node never started.
- **Cause.** Any corruption quarantined both stores, with all votes and logs. Pebble reports the other two cases with errors that were not recognized.
- **Fix.** Corruption of the state store keeps the log store. The next start copies each readable group out of the quarantine, and only the others rejoin.
  A copy needs no knowledge of which blocks are damaged, unlike an excise in place. A failed `stat` of the marker no longer counts as its presence.
- **Tests.** `TestCorruptStatesOfDifferentGroupsOnTwoNodesAreRebuilt`, `TestTruncatedTableOrMissingMarkerIsRebuilt`, `two_damaged_blocks_destroy_all_shards`, `truncated_metadata_table_is_not_rebuilt`.
- **Cost** (reasoned). That start reads and writes the node's whole state once, instead of receiving it from other regions.
- **Later.** A replica without a state [keeps its vote](bug-shard-damaged-in-two-regions.md).
