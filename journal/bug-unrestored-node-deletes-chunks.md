# A node that had missed a restore deleted the restored chunks

- **Found by** a script for what [an earlier fix](bug-ignored-nodes-delete-chunks.md) had left open.
- **Symptom.** Two regions were restored. The third started unrestored beside a node that was added after the backup, and was then wiped. 29 of 64 chunks were gone in every region.
- **Cause.** The two had a quorum of some shards, and resumed their collection. The unrestored node has those shards in both maps, so it passed `checkDeleter`.
  From the code: a restored node without a running replica also asked that node whether a disputed chunk was garbage. Disk validation guarded only Raft messages.
- **Fix.** A store accepts a deletion or a refusal, and a node calls another's shard replica, only if disk validation has found that peer in its own history.
- **Wrong guess.** An independent test suspected `Refuse`, which checked no caller. By the code it loses no saved data: it removes no copy, and repair ignores refusals. It could only fail an upload.
- **Tests.** `unrestored_node_deletes_restored_chunks`, `TestNodeOfAnotherHistoryNeitherDeletesNorRefusesAChunk`.
- **Cost** (reasoned). After a start, those calls are retried for up to one maintenance round beyond the peer's answer.
