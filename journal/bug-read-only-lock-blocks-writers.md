# A read-only client could block writers for good

- **Found by** a review of the documented limits.
- **Symptom.** A client that may change nothing could hold a shared lock forever, and so stop every program that locks the file before it writes.
- **Cause.** Lock tables treated its session like any other.
- **Fix.** Invariant: read-only sessions alone keep a writer out for a bounded time. Shards index the tables in which that happens, and the control leader evicts a session that has blocked one request for 30 s.
  An eviction is the only existing way to take a lock without a second holder: the session is fenced first, and its reads of the open files then fail.
  A non-blocking writer leaves no waiter to time, so the holder's refusal says whether its process has had the lock for 30 s. Read-only sessions do not overtake such a writer, so short locks drain without an eviction.
- **Limits.** A client of version 4 does not report the age in a refusal. A modified client can omit it too, or reclaim after its eviction. Revocation answers that.
  Overlapping short locks can still fail each attempt of a non-blocking writer, as on a local disk.
- **Test.** `regression/locks/read_only_lock_blocks_writer.py` and `client/read_only_blocker_test.go`.
- **Cost** (counted in the code). While any read-only session exists, one barrier in each shard every 3 s. No entry per lock. The evicted client loses its other locks too.
