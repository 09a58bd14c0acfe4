# A local lock that nobody took was lost (partly open)

- **Found by** an independent test of leases.
- **Symptom.** A job took `flock` as its region was cut off for 13 s. Nobody else asked for it. After the heal the lock was lost, and the whole mount refused changes.
- **Cause.** A [local grant](local-locks.md) enters the log only after 250 ms. Until then the purge of its session leaves nothing to reclaim.
- **Fix.** Invariant: such a lock is reclaimed if no source of locks can have granted a conflicting one since. The log stores each file's last logged grant, and the ends of delegations.
  The granting replica either had expired at the purge, which the log stores, or it vouches for the file in the reclaim's entry, and grants no lock on it while that entry can apply.
  Nothing here depends on the claim after 250 ms. A claim still protects a lock from the open case below.
- **Open.** If another generation has been the directory's delegate since, only that replica knows which files it has granted. The lock then counts as taken.
  Closing that needs its answer before the reclaim, and a list of files in each yield. It was not attempted.
- **Rejected** (by reasoning). Suspending local grants after each purge would turn them off for good, since mounts end every few seconds. An abandoned holder for each lease of a purged session
  would send those files' next locks through the log, and an expired replica cannot name them.
- **Test.** `regression/locks/uncontended_local_lock_is_lost.py`, `client/local_lock_reclaim_test.go` and `shardstate/lock/unclaimed_test.go`. `regression/locks/new_delegate_prevents_reclaim.py` shows the open case.
- **Cost** (counted in the code). No log entry and no round trip. A logged grant writes one more key, which stays until its file is deleted. A local grant reads one more key.
