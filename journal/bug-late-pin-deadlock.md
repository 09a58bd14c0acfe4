# `ftruncate` and `fallocate` deadlocked with a fill

An independent test of the clients found that either call, beside `sendfile` on an `O_RDWR` descriptor and another mount's rewrite, never returned.

- **Cause.** A call that starts while a lease is pinned uses that lease. One that already waited for the next lease kept waiting when another call pinned the recalled one, and that pin then waited for it.
- **Fix.** No call waits for a grant while its file has a pinned lease: a pin wakes the waiters.
- **Test.** The scripts `ftruncate_deadlocks_with_fill` and `fallocate_deadlocks_with_short_fill`.
- **Cost.** None.
