# A bulk command emptied a directory that had left its tree

- **Found by** an independent test of the connectors.
- **Symptom.** A mount moved a directory out of the tree of a running `kivo rm -r`, `sync --delete`, `RemoveAll` or CSI `DeleteVolume`, and saved a
  file there. Seconds later the command deleted or overwrote it, and exited with 0.
- **Cause.** The walk addressed directories by the inode numbers of old listings, and no commit depended on their position.
- **Fix.** Every change carries the entries from the operand down as preconditions. A transaction checks and claims them in their shards. A batch
  has one shard, so its guard is first prepared in the others, and then in the batch's own log entry. Recovery refuses the guard there before it
  releases a claim elsewhere, so a paused client's batch cannot apply after a move.
- **Rejected by reasoning.** A lookup before each batch leaves a window as long as any pause. Parent checks miss a rename within one directory.
- **Tests.** `TestPathIsAPreconditionOfTheCommit`, `TestBatchOfPausedClientIsRefusedAfterAMove`, and the scripts
  `connectors/rm_empties_directory_moved_out`, `connectors/csi_delete_empties_directory_moved_out` and `leads/sync_deletes_in_directory_moved_out`.
- **Cost** (reasoned, not timed). A batch whose path spans shards takes two commits in sequence instead of one. A rename of a directory on the path waits for those in progress.
- **Cost** (measured by an independent test of the connectors, on a dev cluster and a shared machine of 32 cores at a load average of 120 to 180).
  The figures compare whole builds. That the guarded transaction per change causes the difference is inferred.

  | Operation | Runs | Version 2 | With this fix |
  |---|---|---|---|
  | `sync` of 5,000 changed modes | 2 | 1.2 and 2.3 s | 4.9 and 14.1 s |
  | `cp -r` of 1,111 directories | 1 | 2.3 s | 8.2 s |
  | `rm -r` | 1 | 1.6 s | 5.2 s |
  | `RemoveAll` of 67 directories | 1 | 10.1 s | 14.5 s |
