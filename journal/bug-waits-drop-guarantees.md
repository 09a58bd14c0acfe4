# Waits of the mount that gave up after 1 s

**Found by** an independent reading of the code's bounds. `mount/timing.go` had seven waits whose guarantee was given up at their timeout.

**Invariant.** A timeout may end a wait for a kernel lock, which can be part of a deadlock. It never ends a wait for the cluster, which ends by itself.

## A slow rename detached nested mounts

A walk barrier lasted at most 1 s. A rename that waits for a paused or killed mount takes 3 s, so a walk through the old name passed the barrier,
and its lookup detached the mounts below the directory. The checks of a barrier and the wait for it now have no timeout. Only the supervisor's walk has one.

Test: `regression/mount/slow_rename_detaches_nested_mount.py`. Cost: walks through the parent wait for the outcome of the rename, also those to other names.

## An open or a recall went on without a lease

See [the leases of open files](bug-open-files-lose-leases.md).

## The table of mappers forgot live threads

Past 1,024 threads, a file forgot an arbitrary one, and a recall then did not wait for the direct reads of that process. Now only exited threads are removed,
each time that the table has doubled. Test: `TestOnlyExitedMappersAreForgotten`. Cost: at most two system calls per recorded thread, from the 1,025th on.

## The five waits that remained

| Wait | What its timeout did | Now |
|---|---|---|
| `maxWatchTime`, and 1 s in `Invalidate` | Acknowledged a recall before the kernel had dropped the pages or had the new size | The acknowledgement is withheld until the lease has ended. Only a fill, which acknowledges nothing, keeps the timeout |
| `directoryLockTimeout` | Let a walk pass a barrier whenever the directory's lock was held | A caller with `link_path_walk` in its kernel stack holds no lock, and waits. Without the stack, so does a `stat`, `faccessat2` or read-only `openat` |
| `maxWalkBarrierTime`, and two `EBUSY` | Ended a barrier while the supervisor's walk was blocked | That releases only the callers that may hold a lock. The others wait for a walk that blocks |
| `maxLoweringTime` | Answered a page fault with a padded page, which every reader then saw | The fill fails. `filemap_fault` reads again at least once, and the failure has unlocked the page for the call that kept the size |
| `maxReadWaitTime` | Took an answered read for finished if its stack was unreadable | It ends only if a drop waits, and first refuses the mappings whose pages a write-back may have cleaned |

The wait of an `open` for the confirmation of a raise already failed safe: an ambiguous `ftruncate` gets an error.

Tests: `regression/mount/blocked_move_detaches_nested_mount.py` (failed 3 of 3 before), `TestRecallWaitsForASlowDropUntilItsLeaseEnds` and
`TestDropThatOvertakesAnAnsweredReadReportsCleanedPages`. The other cases were read, and not reproduced on real processes. No test makes a real page fault outlast `maxLoweringTime`.

Cost (reasoned): a drop that takes a whole term ends the mount's leases of that shard, as a pause does, so unsaved writes can fail.
A walk through the old parent waits for the locks on the new path, also behind a stopped shard.

Failed attempt at a test: one `unlink` that waited for a paused mount held the lock, but the old code passed, probably because the rename waited for the same mount.

## Records of timeouts ended before their thread had run

A thread starts a timeout when it processes the reply. The daemon forgot the timeout 2.1 s after it was granted, so a recall after a longer stall notified nothing,
and the thread then cached the old name for 1 s. Likewise, a raise of the size waited for the reader of a padded page for at most 1 s.

**Invariant.** A record lasts until its thread is known to have run. The maintenance reads the state of each thread that has sent no request for 0.5 s, and extends its records while it is runnable without progress.

Tests: `regression/mount/stalled_lookup_restores_removed_name.py` (failed 2 of 2 before), `TestRecordsOutlastAStallOfTheirRecipient` and `TestRaiseWaitsForAPaddedReaderAfterALongStall`.
Cost: one or two reads of `/proc` per thread that stops sending requests. A stalled thread delays other mounts' changes of its names for up to a lease term.
The [starved `mkdir`](bug-stat-beside-own-unlink.md) did not fail in six rounds on the old code, so that it had this cause is still inferred.

## Saves on starved cores

One mount appended a byte and closed, and another called `sendfile` at once. Its daemon and supervisor shared one core with 8 or 24 busy processes, with and without a process that kept refilling the pages.
None of 1,232 calls missed the save or returned a zero. Neither did any of 279 on the old code, so this load does not show the difference.

## What remains

| Case | Why it stays |
|---|---|
| A stall outlasts the lease, or its thread is hidden. | The kernel serves its caches without a request, and the writer cannot wait longer. |
| A reader of an already cached page is preempted while the size changes. | No request shows that reader. |
| A fill blocks a drop, and the recall is acknowledged before the size is raised. Read, and not reproduced. | The fill may wait for the writer. |
| A caller that holds the parent's lock looks up the old name. | The supervisor's lookup needs that lock. |
| `inodeLockTimeout`, `maxSyncTime`: a late write-back makes `msync` fail. | That is an error. It needs Linux before 6.16. |
