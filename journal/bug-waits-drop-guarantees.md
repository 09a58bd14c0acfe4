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

## What remains

These were read, and not reproduced.

| Wait | At its timeout | Why it stays |
|---|---|---|
| `inodeLockTimeout`, `maxSyncTime` | The pages are dropped, and a late write-back makes `msync` fail. | That is an error. It needs Linux before 6.16. |
| `maxLoweringTime` | A read fails with `EINTR`. A page fault gets zeros beyond the end of the file. | The only error is `SIGBUS`, also for the valid bytes of that page. |
| `maxReadWaitTime` | An unanswered read fails. An answered one is taken for finished if its stack is unreadable. | The thread may wait for a fill that waits for the drop. |
| `directoryLockTimeout` | A walk passes a barrier while another call may hold the directory's lock. | The walk may be that call. Its system call in `/proc` could tell them apart. |
| `maxWalkBarrierTime` | A barrier ends after a blocked walk of the supervisor. | A waiter may hold the rename lock. |
| `maxWatchTime` | A recall is acknowledged before the kernel has the new size. An open returns before a raise is confirmed. | The holder of the lock may wait for the writer. A longer wait would end the lease, and give the same miss. |
