# A snapshot schedule kept a full volume full

- **Found by** an independent test of the fix for [deletions under a snapshot](bug-deletion-under-snapshot.md), which caused it.
- **How it showed.** All files of a full volume were deleted under a snapshot, and a newer snapshot was taken before that one was deleted. Saves still failed with `ENOSPC` 60 s later.
- **Cause.** Collection left each deleted file queued, since its rows would be copied to the history. A queued file's rows are live, so every later snapshot kept them too.
- **Fix.** A file whose chunks exceed its rows is collected within the reserve for history. Its chunks then go with the snapshots that exist.
- **Test.** `data/later_snapshot_keeps_deleted_files`.
- **Cost.** Not timed. Collection uses more of the reserve for history, so deletions under a snapshot can get `ENOSPC` sooner.
- **Still open, by reading.** Files with only inline data stay queued. The whole fix is that a deleted file's rows die in the epoch of its unlink, which changes apply, and has not been tried.
