# An unmount left markers that ended local locks

**Found by** an independent test of locks, before [markers](lock-markers.md) were released.

**Symptom.** After an ordinary unmount, shared locks of the files that it had just unlocked took 74 ms instead of 1 ms, for good.

**Cause.** A closing client returned its unused logged ranges, but left its leases to end with the session. Their markers became abandoned holders, which only an exclusive lock erases.
While a file has one, the log grants its locks.

**Fix.** Invariant: a client that closes leaves nothing reclaimable that no process holds. It returns its unused leases that have markers. Their removal races with the session's purge,
so apply now accepts a removal after it. That is safe because [only a returned lease](bug-expiry-removes-lock-markers.md) causes one.

**What remains** (reasoned). A marker still outlives its lock if the mount or its replica fails within the second for which an unlocked lease is kept. Once that session has ended, the file's
shared and byte-range locks go through the log until it is locked whole and exclusively, as after the crash of a logged lock's holder.

**Test.** `regression/locks/unmount_leaves_marker_that_ends_local_locks.py` and `TestLateMarkerChangeHasNoEffect`.
