# A contended lock took two commits per holder

- **Found by** an independent test of limits: beside 800 writers per mount, lock calls of `kivo verify` waited over 110 s while saves took 5 s.
- **Cause** (by reading; that run was not repeated). An unlock commits all files. The handover to another mount then committed everything up to the *end* of that unlock,
  and on a busy mount the other writers have always buffered more by then.
- **Invariant.** A handover waits only for changes from before a release that has not committed them itself. `table.commitCutoff` moves with grants and with the release of a descriptor, but not with an unlock.
- **Test.** `TestHandoverAfterAnUnlockWaitsForNoLaterChange`.
- **What remains.** A waiter needs one commit per holder ahead of it, because the next holder must see the last one's writes. With saves of 5 s, 20 waiters take 100 s.
  A lock that ends by `close` still takes two: its `RELEASE` can follow the last `FLUSH` by any time, as when a mapping keeps the file.
- **Rejected by reasoning.** Committing only the holder's own files breaks `flock(1)`, whose children write. Passing the lock on within the mount before the commit helps only between neighbours in the queue.
