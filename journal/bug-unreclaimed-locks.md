# Locks that no process took were not reclaimed

- **Found by** an independent test of locks.
- **Symptom.** After a partition a lock counted as lost, and its mount refused all writes. Another mount had only waited for it while cut off too, had queried it, or had locked another owner's range.
- **Cause.** The purge granted the lock to a waiter whose session was ending. A query was a grant. A file's ranges were reclaimed all or not at all.
- **Fix.** A waiter takes a reclaimable range only in an operation of its own session. Queries [grant nothing](bug-lock-starvation.md). The log returns every byte that is left, and the client loses only the owners that miss one.
- **Test.** `regression/locks/expired_waiter_prevents_reclaim.py`, `regression/locks/reclaim_loses_untouched_lock.py` and `lockclient/reclaim_test.go`.
- **Cost** (reasoned). A dead holder's lock passes up to 1.25 s later, to the waiter that repeats its request first.
