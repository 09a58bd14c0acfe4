# Two needless lookups under the rename lock

**Problem.** Linux runs one rename between directories per mount at a time, so each request that such a call makes in series lowers the mount's capacity.
A trace of the FUSE requests, with east's nodes killed, showed east's `RENAME` taking 174 ms, where the trip to west and west's commit add up to 110.

**Cause.** Removing the name of a locked file releases the lock, so the client first commits its buffered changes. To find out whether a rename does that, a client
with any lock, or with one until recently, looked up both names again, one after the other. Names of a spool have no lease, so both went to the replica.
At the peak every mount locks session files. A claim thus made five requests in series instead of three.

That is invisible while the replica answers in 0.3 ms: with 42 mounts, deliveries took 76 / 97 / 97 ms, at floors of 70 / 90 / 90. It matters when the replica is busy or in another region, or the
spool is not retained and each lookup takes a commit.

**Change.** The check moved into the transaction's attempt, which states the inode of each name that it removes. Only a step that replaces *any* file does not. A client with locks
now sets that flag only after it has read the name, and reads it only if it believes the target to exist. If it wrongly believes the target absent, the attempt fails and the next one knows.
For the source and an absent target this is also exact, where the name could change between the lookup and the commit before.

**Cost.** With a lock, a rename through the Go API over a file that the client has never seen takes a refused commit instead of two lookups.

**Tests.** `TestClaimOfAClientWithALockReadsNoNameAgain` counts 1 request instead of 3. `TestRemovalOfALockedFileCommitsTheChangesOfOtherFiles` covers outdated caches.

**Measured** with `scripts/peak.py --clients 14 --scenario hub-loss --fault-seconds 15 --churn 3m -- --spool-concurrency 16`, one run each on 12 reserved cores; the second build also has other changes.
From 5 to 20 s after the hub's loss, east's deliveries had a p50 of 877, 557 and 467 ms per 5 s before, and 410, 436 and 295 ms after. Without a fault nothing changes.

**No regression since version 4.** Under `scripts/peak.py --clients 14`, `272df086` and `40fb06e0` had the same p50 of deliveries, claims, listings, shared saves and locked updates to within 1 ms,
722 and 732 µs of the daemons' CPU time per request, and no error.
