# `close` changed a ctime that `fstat` had shown

**Found by** an independent test of the clients.

**How it showed.** `git diff-files` listed 14 of 400 files right after their checkout. git stores the result of an `fstat` before `close`, and compares whole seconds.

**Cause.** The fix for [incremental backups](bug-change-times.md) gave every write the ctime of its commit. The two needs conflict: git needs a ctime
that was shown to stay, and `tar` needs one that is later than every other mount's read of the old content.

**Failed attempt.** A Write said whether its ctime was shown. Apply kept such a ctime if it was later than the inode's and at most 250 ms older than the entry.
git then listed none of 3,200 files. But an independent test of that fix added an `fstat` to the writer, and no incremental `tar` archive had its saved write.
The fix is undone, because a backup without a saved write is worse than an index that needs a refresh.

**Rejected at first, by reasoning.** A `stat` that commits first, as NFS does, is exact. But the kernel asks for attributes before reads and permission checks, so an
overwrite would be committed in parts. Keeping a shown ctime without a limit lets a backup miss a write for as long as it is buffered.

**Fix.** A `stat` commits first after all. A GETATTR that names a descriptor is for a read or a seek, and the caller's system call tells a `stat` from a permission check,
because a path walk checks only directories. An unknown caller gets the commit. A truncation without data does not, since most programs call `fstat` right after `open`.

The first version failed its test: the kernel cached the reply to a permission check, and served the next `stat` from it. Attributes with buffered data now have no timeout.

| Program | Commits before | Commits now |
|---|---|---|
| `cp`, `cp -a`, `tar x`, PHP or Python, new file | 2 | 2 |
| `cp`, PHP or Python, over a file | 1, and a registration | 1 |
| Create, `write`, `fstat`, `close` | 2 | 2 |
| Five appends, each with an `fstat` | 5, and a registration and its removal | 5 |
| Truncation and five writes, each with an `fstat` | 1, and a registration | 5 |
| Three SQLite transactions | 16, and registrations | 16, and the fences of its pins |

The counts are those of `kivo_client_commits_total`, equal in three runs. Registrations are inferred from the durations.

**Tests.** `programs/close_changes_shown_change_time`, `programs/fstat_makes_backup_skip_saved_write`, and `stat_commit_test.go` of the mount.
