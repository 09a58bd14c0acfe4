# `close` changed a ctime that `fstat` had shown

**Found by** an independent test of the clients.

**How it showed.** `git diff-files` listed 14 of 400 files right after their checkout. git stores the result of an `fstat` before `close`, and compares whole seconds.

**Cause.** The fix for [incremental backups](bug-change-times.md) gave every write the ctime of its commit. The two needs conflict: git needs a ctime
that was shown to stay, and `tar` needs one that is later than every other mount's read of the old content.

**Fix.** A Write says whether its ctime was shown. Apply keeps such a ctime if it is later than the inode's and at most 250 ms older than the entry.

**Rejected, by reasoning.** A `stat` that commits first, as NFS does, is exact. But the kernel asks for attributes before reads and permission checks, so an
overwrite would be committed in parts. Keeping a shown ctime without a limit lets a backup miss a write for as long as it is buffered.

**What remains.** A backup misses a write if it starts after that ctime and reads the file before the commit applies. That window was one round trip, and is up to 250 ms
longer after a `stat` or read on the writer's mount. A slower `close` changes the ctime, and git then compares the content.

**Tests.** `programs/close_changes_shown_change_time`; `namespace`: `TestWriteKeepsOnlyARecentChangeTimeThatWasShown`. The original case then listed none of 3,200 files.

**Cost (reasoned).** No request or wait.
