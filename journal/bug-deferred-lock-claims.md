# Waiters outside the log lost their order, and held up non-blocking requests

**Found by** an independent test of overload, before [markers](lock-markers.md) were released.

**Symptom.** With 400 contended locks and no fault, `flock(LOCK_NB)` took 27 s, and a waiter was overtaken by one that came 3 s later.

**Cause.** To save entries, a blocking request for an old lock waited in the replica's queue of leases, and the claim was deferred at 10 per second. A mount has one request for a lease
per file, so its non-blocking requests waited too. And such a waiter had no position in the log: the later request that caused the claim got there first.

**Fix.** Invariant: a marker replaces a claim only while nobody waits for the lock. `serveGrantLocked` claims on every recall, and for an old lock with a waiter on its own mount.
The deferred recall is deleted, and so is the rule by which a holder's writes overtook those waiters.

**Not chosen.** The replica could give each waiter a position to bring to the log. Reasoned only: an unlock during the claim would still serve the later request first, and a failed replica would lose the order.

**Cost.** Overlapping updates of one file cost a claim and a logged request again, so a backlog on a few busy files still adds entries: 1,800 updates that all overlapped took 3,600 lock operations instead of 688.
Few overlap in `scripts/hot-shard.sh -surge-factor 3`. In single runs on a busy host, the surge's second half had 665 lock operations/s, against 416 with the deferral and 8,974 without markers.
Uploads had not quite recovered 25 s after the surge.

**Tests.** `regression/locks/nonblocking_lock_waits_for_claim.py` and `late_claim_reorders_lock_waiters.py`. The updates of `TestLateLockedUpdatesAddLockEntriesAtAFixedRate` are as late as before, but no longer overlap.
