# Queries, non-blocking readers and signals starved a lock waiter

- **Found by** an independent test of locks.
- **Symptom.** With 17 mounts calling `F_GETLK`, a write lock on an unlocked file failed or waited for over 40 s. Brief `LOCK_SH | LOCK_NB` locks did the same. A waiter with a 10 ms timer signal never got its turn.
- **Cause.** A query was a real request, and the log granted it. Every non-blocking request overtook the queue. An interrupted wait left the queue, and its restart joined at the end.
- **Fix.** The log answers a query without a grant. A non-blocking request yields for 1 s, like a blocking one. An interrupted request keeps its position, and its turn, for 0.1 s.
- **Test.** `regression/locks/lock_queries_starve_writer.py`, `regression/locks/restarted_lock_wait_starves.py` and `lockclient/fairness_test.go`.
- **Cost** (reasoned). Every query that the mount's own ranges do not answer takes a commit. A non-blocking reader can wait for about 1 s behind a waiting writer. An abandoned wait delays the next by up to 0.35 s.
