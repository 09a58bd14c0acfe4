# A mount that outlived a restore used other files

- **Found by** independent tests of consensus, of leases and of the operator's procedures.
- **Symptom.** After a restore of all nodes, a running mount wrote into unrelated new files, returned other files' bytes, and kept content that the restore had discarded.
- **Cause.** Session IDs, inode ranges and log indexes are counters in the restored state, and nothing told a client that they had gone back.
- **Fix.** Each term of the control log has a random ID. A client presents its latest position, and a history without it gives the client no session, stream or upload.
  Session IDs jump in each term, so chunk IDs do not repeat. The supervisor keeps the position for the next daemon. Inode ranges have only 32 bits and cannot jump; a refused client therefore stays refused, since its kernel holds those numbers.
- **Tests.** `TestClientOfADiscardedHistoryIsRefused`, `restored_cluster_overwrites_other_file`, `restored_cluster_serves_other_files_data`,
  `restored_cluster_reuses_open_inode`, `restored_cluster_serves_other_files_bytes`, `mount_keeps_cache_across_cluster_restore`, `restarted_daemon_outlives_restore`.
- **Cost** (reasoned). A node without a control replica reads the control log once per term before it serves a client. A mount must be replaced after a restore,
  and after being cut off for more than 4,096 elections.
- **Later.** A position is up to 2 s old, and covers only the control log, so [each shard checks its own](bug-rollback-of-one-shard.md).
