# `close` changed a ctime that `fstat` had shown (open)

**Found by** an independent test of the clients.

**How it showed.** `git diff-files` listed 14 of 400 files right after their checkout. git stores the result of an `fstat` before `close`, and compares whole seconds.

**Cause.** The fix for [incremental backups](bug-change-times.md) gave every write the ctime of its commit. The two needs conflict: git needs a ctime
that was shown to stay, and `tar` needs one that is later than every other mount's read of the old content.

**Failed attempt.** A Write said whether its ctime was shown. Apply kept such a ctime if it was later than the inode's and at most 250 ms older than the entry.
git then listed none of 3,200 files. But an independent test of that fix added an `fstat` to the writer, and no incremental `tar` archive had its saved write.
The fix is undone, because a backup without a saved write is worse than an index that needs a refresh.

**Rejected, by reasoning.** A `stat` that commits first, as NFS does, is exact. But the kernel asks for attributes before reads and permission checks, so an
overwrite would be committed in parts. Keeping a shown ctime without a limit lets a backup miss a write for as long as it is buffered.

**Tests.** `programs/close_changes_shown_change_time`, expected to fail. `programs/fstat_makes_backup_skip_saved_write` fails with the attempt, and passes without it.
