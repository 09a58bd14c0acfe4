# A stale marker starved a lock's waiter

**Found by** an independent test of overload, before [markers](lock-markers.md) were released.

**Symptom.** After a node's restart and an unmount, `flock` of a file that was nearly always free waited for as long as another mount kept using it.

**Cause.** The unmounted session had left a marker, which sent each request to the log. The log replaces such a marker only if no lease covers the file's locks.
A third session had got one before the unmount, and nothing recalled it.

**Fix.** Invariant: a request recalls the lease that it waits for. While such a lease exists, `startLockLease` queues the request behind it, as without a marker.
`coverLocks` still grants it no lease with locks, so it goes to the log once the holder has claimed or returned its own.

**Cost.** None.

**Test.** `regression/locks/stale_lock_marker_starves_waiter.py`.
