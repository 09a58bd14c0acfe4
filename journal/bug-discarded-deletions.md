# Deletions of a discarded history removed live chunks

- **Found by** an independent test of the operator's procedures.
- **Symptom.** After `trust-disk` on an old copy, the abandoned node returned. Files that it had deleted, and new files whose chunks had the same IDs, lost all three copies.
- **Cause.** A store applied every deletion in a peer's change log. The counters of merges and rewrites, like session IDs, were part of the restored state and repeated.
- **Fix.** When two stores disagree about a deletion, the chunk's shard decides through its log. A referenced chunk is listed again, and its tombstones are removed.
  A store rereads the whole log of a peer that was rolled back. Counters of merges start at the wall clock; [session IDs](bug-restored-cluster-reuses-identifiers.md) jump.
- **Tests.** `TestDeletionsOfADiscardedHistoryAreUndone`, `trust_disk_returning_node_deletes_data`.
- **Cost** (reasoned). One log entry per 1,024 deletions that a node has missed. A page of a peer's log with such a deletion waits while that shard has no quorum.
- **Remains.** A chunk that all three stores deleted in the discarded history is lost, if only the node with its shard is restored.
