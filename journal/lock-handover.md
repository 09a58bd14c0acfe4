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

## The floor of a handover

Three regions take one lock in turn, through descriptors that stay open for reading and writing. A *cycle* is three handovers.

| Part of a cycle | ms | Why |
|---|---|---|
| Transfers by direct messages | 15 + 40 + 35 = 90 | one-way delays |
| Transfers through the log | 15 + 50 + 65 = 130 | the next holder must know that the return has committed |
| Unlocks after a write | 70 + 90 + 90 = 250 | each returns when the write is released, and every region holds the inode for its open reader |

| Handovers per second | Floor through the log; direct | Before | After |
|---|---|---|---|
| Without a write | 23; 33 | 14.4–15.0 | 21.4–21.6 |
| With a write of 20 bytes | 7.9; 8.8 | 6.0–6.2 | 7.2 |

These are three alternating runs of `scripts/lock_handover.py` on a shared host. This change alone gave 20.2 and 7.0 in one run.
The time of each transfer showed the cause: those from west to europe and from
europe to east took 77 and 113 ms, against 50 and 65. A holder kept its write lease for as long as the file was open. So its region could not offer the write right with
the return of the lock, and confirmed the transfer only after it had applied that entry and recalled the lease. The holder now returns the lease with a contended lock.

Not built, by reasoning:

- **Return the lock while the write is in flight.** A cycle with writes could take 250 ms, which is 12 per second. But the write lease would have to end before its commit, the next holder's
  replica would have to delay the grant until the release, and a write that is rolled back would land after the next holder's.
- **End a waiting mount's lease on the inode.** Unlocks would take 130 ms per cycle, for 11.5 per second. That lease keeps the kernel's size and pages current for `sendfile` and mappings.
- **Transfers without the log.** A failover would not know the holder.
