# A spent retry belonged to a thread, not to a call

- Found by: an independent test of [the moves on a busy mount](bug-busy-mount-splits-directory.md), which caused the first symptom.
- Symptoms: an `open` through two moved directories failed with `ESTALE`. For a minute after one repeated call, a thread bypassed the nested mounts of the next moved directory, and its valid renames failed with `EINVAL`.
- Cause: the lookup of the second directory let the kernel try a move, although the first had spent the one retry. The record of that retry ended only with a rename, an `opendir` or its timeout.
- Invariant: a call spends its retry once, and no other call pays for it.
- Fix: the record holds the registers and paths of the call, and ends when the thread is seen in another one. A call whose retry went to a move starts no other move.
  Its barrier instead corrects the rest of its path. After that only a second race can fail it, so the record ends 100 ms later, and an identical call has its own retry.
- Tests: `mount/path_through_two_moved_directories_is_stale`, `mount/second_moved_directory_bypasses_nested_mount`, `history/spent_retry_fails_valid_rename`; `TestMovedNames/two_moves_in_one_path`.
- Cost (counted in the code): one read of the caller's system call and paths for each spent retry, and for each check while a record exists. The barrier looks up the rest of the path once more.
- Left open, by reading: a second moved directory behind a symbolic link or `..` can get a second node. A failed rename that its thread repeats unchanged within a minute has no retry.
