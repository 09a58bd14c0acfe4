# Reads and uploads failed, or waited for one group, while the session lived

- **Found by** a comparison of the documents, and by a review of the design.
- **Symptom.** With all chunk disks stalled, a read failed with `EIO` after 1 min; by reading, an upload lost its buffered writes after 10 min.
  An upload whose placement group lost its quorum waited for it, although other groups had one.
- **Cause.** The time limit of a chunk ID, which must end before refusals expire, was also the limit of the call. A logged reference could be undone only by recovery, which needs two stores of that group.
- **Fix.** Unavailability ends no call while the session lives. Reads and `statfs` start again. An upload continues as a new chunk, after 10 min, or after 3 s if only other groups have a quorum.
  If a Write names the old chunk, its client rolls that back through the log. That needs no refusal, because the client has reported no success.
  A commit whose chunks were swept during such a wait is repeated from memory.
- **Open** (by reading). A stream frees each stored chunk of 4 MiB before its commit, so a wait of over 10 min between the two still fails `close` with `EIO`, and likewise `CreateFiles`.
  Keeping them [halves a stream's throughput](client-writes.md). The sweep cannot spare them, because its low watermark bars all earlier chunks of the session.
- **Tests.** `TestNoCallFailsWhileAllChunkDisksStall`, `TestUploadLeavesAGroupWithoutAQuorum`, `TestCommitIsRepeatedAfterItsChunkWasSwept`.
- **Cost** (reasoned). None without a fault. A read of a chunk whose only copies are on dead nodes now waits until one returns or is replaced, or the process is killed.
