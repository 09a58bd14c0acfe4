# A killed copy leaves a partial file (open)

- **Found by** a comparison of the documents: one promised that `cp` and `sync` leave no partial file, and another excepted SIGKILL.
- **Symptom.** `.kivo-partial-*` stayed, with its space, until a run copied the same name again.
- **Cause.** A large file was written under a temporary name, which only the command itself removed.
- **Failed attempt** (358a82d, undone). A regular file has no name until it is complete. In the volume, one log entry creates and unlinks it, and marks it as one that may gain a link.
  It is collected like any unlinked file once no session has it open. Its link replaces the old file atomically. A local destination uses `O_TMPFILE`.
  An independent test found two bugs in it, both worse than a leftover file. A replaced local program gave `ETXTBSY` until the command closed it.
  On a full volume, a copy in progress counted as garbage, so saves waited a minute for its collection.
- **Tests.** `connectors/replaced_local_executable_is_busy` fails with the attempt.
- **Cost of the attempt.** A rule of cluster version 3. A sync of 12 files of 2 MiB from europe, one at a time, took 7.9 to 8.4 s instead of 5.6 to 6.3 s (three runs each, not alternating, on an
  overloaded machine). The inferred cause is that a file without a parent is in no region's subtree.
- **On a nearly full volume** a copy that does not fit fails, keeps the old file and leaves no name. A smaller one then failed too, for 50 to 80 s, presumably until the sweep
  took the uncommitted chunks. Version 2 also refused it at 25 s, and was not watched for longer. That is [fixed](bug-failed-commit-keeps-chunks.md).

## A killed extraction

Its staging directory stayed for good, since each run has its own. Now the next extraction to that destination removes those that have not changed for an hour.
Age does not prove that a run is dead, so it renames the directory first: a paused run then fails, and cannot publish a tree that is half removed.
Removing every leftover at once would fail concurrent extractions. It costs one listing by prefix. `TestExtractRemovesOnlyAbandonedStagingDirectories` shows it.

## Destinations without `O_TMPFILE`

A process that writes by system calls to such a file system needs a name for its file, and runs no code after SIGKILL. So no fix exists in the command.
A Kivo mount is one of them, whenever the command cannot bypass it. `O_TMPFILE` in the mount would fix that case, and was not attempted.
The two scripts that demanded no file after `SIGKILL` were deleted: `rsync` on ext4 leaves one too, and `docs/guide/copying.md` states it.

`linkat` replaces no name, so a local replacement has a temporary name between two system calls. That file is complete, as are a symbolic link, a special file and a hard link under theirs.

## What an import does not keep

The same comparison found the claim that an import keeps all attributes. No change of the command can make it true; this is reasoned, and nothing was attempted.

- **ctime.** It never decreases, so that programs can detect changes by it, and every further link or entry that the import adds raises it. The source's older value contradicts that rule.
- **Inode numbers** encode the shard, and the volume stores no **birth time**.
- **ACLs.** Neither mounts nor shards evaluate them, so a stored one would claim a protection that nothing enforces. They need a new feature of the volume. A path with a POSIX ACL fails the run.
