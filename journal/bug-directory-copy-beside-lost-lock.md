# A directory's copy published an incomplete file beside a lost lock

- **Found by** an independent test of the fixes of lost writes.
- **Symptom.** After a daemon's death, `shutil.move` of a directory returned success, and the destination had half a file. An unrelated lock had been lost too, and was closed during the move.
- **Cause.** The lost lock failed the `rename` before the search for losses below the directory, so only the directory's own inode was [recorded](bug-copy-after-unrecorded-rename.md).
- **Fix.** That failure searches too, and records the files. It does not count as their report, because a program may retry for the lock's sake.
- **Limit (reasoned).** If the search fails because the mount is cut off, no file is recorded. The copy then fails too, unless the mount reconnects in between.
- **Test.** `programs/directory_move_beside_lost_lock_copies_incomplete_file`.
- **Cost (reasoned).** While the mount has both a lost lock and an unsynced loss, a failing `rename` takes a lookup, and a commit for each such file below its source.
