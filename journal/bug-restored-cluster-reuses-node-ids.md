# Nodes that were added after a restore got the IDs of ignored nodes

- **Found by** an independent test of the fixes for restores.
- **Symptom.** Nodes were added after a backup, and others after its restore. When the former started again, restored files lost their chunks in every region.
- **Cause.** `kivo node add` took the next ID of the restored map. A store accepts a deletion by the ID in the caller's certificate.
- **First attempt.** The new ID exceeded every ID in the cluster directory's `cluster.yaml`. With that file restored too, 15 of 64 files were still lost.
- **Fix.** The ID also skips a random number below 2²¹, because nothing that a restore preserves records the others.
- **Tests.** `reused_node_ids_delete_restored_chunks`, `restored_cluster_file_reuses_node_ids`.
- **Cost** (reasoned). The IDs of added nodes are long.
- **Remains** (reasoned). With a restored `cluster.yaml`, a new and an ignored node share an ID with a probability of at most 2⁻²¹ per pair.
