# A spent retry belonged to a thread, not to a call

- Found by: an independent test of [the moves on a busy mount](bug-busy-mount-splits-directory.md), which caused the first symptom.
- Symptoms: an `open` through two moved directories failed with `ESTALE`. For a minute after one repeated call, a thread bypassed the nested mounts of the next moved directory, and its valid renames failed with `EINVAL`.
- Cause: the lookup of the second directory let the kernel try a move, although the first had spent the one retry. The record of that retry ended only with a rename, an `opendir` or its timeout.
- Invariant: a call spends its retry once, and no other call pays for it.
- Fix: the record holds the registers and paths of the call, and ends when the thread is seen in another one. A call whose retry went to a move starts no other move.
  Only [a rename by outdated ancestry](bug-rename-outdated-ancestry.md) still spends it so: the moves on a busy mount were undone.
- Tests: `mount/path_through_two_moved_directories_is_stale`, `history/spent_retry_fails_valid_rename`. The script for the nested mounts now repeats `mount/busy_mount_splits_moved_directory`, and was not kept.
- Cost (counted in the code): one read of the caller's system call and paths for each spent retry, and for each check while a record exists.
- Left open, by reading: a failed rename that its thread repeats unchanged within a minute has no retry.
