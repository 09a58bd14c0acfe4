# What a lock guards

## Problem

Three reproductions failed without breaking the lock table's own invariant.

- Two users raced to create one lock file. The loser's buffered create failed in the background, and it then locked its
  own inode number, which no shard stored. Both held `LOCK_EX`.
- A counter beside a separate lock file lost increments, because an unlock saved only the locked file.
- A process that had lost its lock in a partition read the next holder's data, and a store to its mapping landed once
  it had unlocked.

## Locks on new files (reasoned)

The client could remember that a create had failed. We made the shard refuse a request for a missing inode instead: that
also covers a create whose outcome died with its session, and a collected inode. The request used to be sent *before* the
create to save a trip. It now follows it on the same stream, unchained. If it still arrives first, it is refused and the
lock costs a second trip. In virtual time the first lock of a new file takes one trip, as before.

## Handover (reasoned)

| Option | Why not |
|---|---|
| Commit all files at every unlock | A local relock would cost a trip whenever anything on the mount is dirty |
| Commit all files when another mount asks | Misses the return of an idle lock, after which the next holder asks nobody |
| Commit all files at every return | A mount that returns many idle locks would split every save in progress into two commits, and a continuous writer would extend the wait |
| **Commit what was buffered until the release** | Chosen. An idle lock's cutoff is 1 s old, and those commits have been sealed by their timers anyway |

Dirty pages have no time, so they are all written back, and the cutoff moves to the last such write. The first version had
the mount return the inodes that it wrote. That misses a page which the kernel wrote by itself between the unlock and the
handover, for example at `munmap`.

A failed commit does not keep the lock. Its changes are already discarded, so waiting would bring nothing back.

## Reads under a lost lock (reasoned)

The first plan refused all reads on the mount, like writes. One idle holder of a lost lock would then stop a whole web
server, and nothing could probe whether the mount had recovered. Refusing by process or by descriptor does not work: the
page cache is shared, so another reader's fill serves the holder without a request, and `flock(1)` locks for other
processes. Reads therefore fail by inode, for every file that was open at the loss. A file that the holder opens later is
not protected, so the unlock reports the loss too. Attributes fail with the data, because a smaller size ends a cached
read without a request.

## Collection rounds

The 30 s wait for an expired client lived in the control leader's memory, so a failover collected that client's open files.
It is now in the log. Letting each new leader wait 30 s would have needed no change of apply, but a leader that changes
more often than that would never collect.

A mount with more than 262,144 open files sent no report, and every round waited for it. One larger report would ride on a
renewal and could cost the session on a slow link, so reports are paged. The leader keeps only the inodes that were asked
about, which bounds its memory and its answer.
