# Creates in its new parent gave a moved directory a second node

**Since.** Version 4 [refuses](hidden-callers.md) hidden callers and mounts without capabilities by default, and their scripts named here
were deleted.

- Found by: an independent test of the fixes for renames.
- Symptom: `getcwd` in the moved directory failed with `ENOENT`, opening it failed with `ESTALE` while it was locked, and its new path
  bypassed the mounts below it. 4f320e9 granted a second `flock` instead of the `ESTALE`.
- Cause: only a notification that needs the lock of the new parent could confirm a [move](bug-moved-directory.md). It timed out behind the creates,
  so a completed move counted as failed. That directory, and the next ones that its thread looked up, got second nodes.
- Fix: before the daemon decides on a node, the supervisor opens `..` of each directory with an unconfirmed move, through
  its file handle. That takes no directory lock.
- Failed attempt: comparing the kernel's paths. An independent test found that a parent which has replaced the old one has the same path, so a failed
  move counted as completed, and 113 of 536 `stat` calls gave `ESTALE` (`mount/move_into_replaced_parent_is_stale`). That case had been wrongly judged rare.
- Tests: `mount/creates_split_moved_directory`, `create_below_moved_directory_bypasses_mount` and `consecutive_moves_bypass_mounts`.
- Cost (reasoned): one call of the supervisor per unconfirmed move, in the lookup of a moved directory; up to 1 s if its shard or the root's has stopped.

## Left open

Neither has had an attempt.

- `open_by_handle_at` needs `CAP_DAC_READ_SEARCH`, and a walk of the path would itself move the node (`mount/moves_bypass_mounts_without_capability`).
- A hidden caller's lookup in a busy parent may be that of a rename, which holds the lock that the move needs. It starts no move
  (`mount/hidden_moves_bypass_mounts`).
