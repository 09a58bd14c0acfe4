# Nodes that were added after a restore got the IDs of ignored nodes (partly open)

- **Found by** an independent test of the fixes for restores.
- **Symptom.** Nodes were added after a backup, and others after its restore. When the former started again, restored files lost their chunks in every region.
- **Cause.** `kivo node add` took the next ID of the restored map. A store accepts a deletion by the ID in the caller's certificate.
- **Fix.** The new ID also exceeds every ID in the cluster directory's `cluster.yaml`.
- **Test.** `reused_node_ids_delete_restored_chunks`.
- **Cost** (reasoned). None; IDs may have gaps.
- **Remains** (reasoned). If that `cluster.yaml` is restored too, nothing that the command reads records the IDs, and they are reused.
