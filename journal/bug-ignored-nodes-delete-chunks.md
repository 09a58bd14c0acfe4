# Nodes that a restore had left out deleted restored files

- **Found by** an independent test of the operator's procedures.
- **Symptom.** Three nodes that were added after the backup started beside the restored cluster. 18 of 64 restored files lost their chunk in every region.
- **Cause.** They had a quorum of some shards among themselves, and resumed the collection of the discarded history. A store deleted chunks for any node.
- **Fix.** A store accepts a deletion only from a node that has the chunk's shard in the store's own map.
- **Tests.** `ignored_nodes_delete_restored_chunks`, `TestOnlyANodeOfItsShardDeletesAChunk`.
- **Cost** (reasoned). A leader that has just been replaced leaves its deletions to the next one.
- **Later.** An unrestored node that has the shard in both maps needed [another fix](bug-unrestored-node-deletes-chunks.md).
