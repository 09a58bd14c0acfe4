# The return of a lease waited for a right or a grant

- **Found by** an independent test of changes of names. Version 3 passed it.
- **Symptom.** A mount stored to a contended mapping, and created files in directories that had changed their owner. The creates, and the file's writers
  in all regions, hung until the daemon was killed. There was no fault.
- **Cause** (proved by a goroutine dump, and by the tests below). Three waits formed a cycle:
  1. The eviction of a mapping kept its lease until every commit of the mount had ended, including a create whose `open` had not returned.
  2. That create waited until another region confirmed the transfer of its subtree.
  3. That confirmation waited for every lease of the shard whose right was lost, and so for the mapping.
- **Invariant.** The return of a lease waits for nothing that needs a grant or a right. [The design](../docs/design/write-leases.md#the-order-of-waits) has the whole order.
- **Fix.** Both ends of the cycle are cut, because each has other ways in.
  - The eviction waits only for changes whose calls have returned. Skipping creates alone would not do: a `chmod` of a directory needs the same right.
  - The right to add names waits for no lease. A replica's progress names the entries that wait only for leases of files. This covers the other
    holders that wait for a create: one whose buffer is full, and a lost lock. A replica of an older build names none, so it is awaited as before.
- **Tests.** `leases/mapped_file_deadlocks_with_create_in_moved_directory`; `TestCommitBufferedWaitsForNoCallThatNeedsARight` of `client`;
  `TestNameRightWaitsForNoLeaseOfAFile` of `shard`.
- **Cost.** No round trip and no log entry. A progress report repeats the index of each transfer that waits for a lease.

## A stall of 6 s after a refused commit

- **Symptom.** A mount buffered a truncation and was paused while another appended. After it resumed, the appender waited for 6.0 s.
- **Cause.** A commit that is refused for its expired lease takes a new one, to recall pins. After a second refusal it asked for a third, which queued behind
  the appender, who waited for the second. A later write of the same file, under a lease of its own, made the same cycle.
- **Fix.** A refused commit asks for a lease only while none of the file's commits has an unexpired one. It keeps that lease until it ends.
- **Test.** `TestRefusedCommitDelaysNoOtherWriter` of `client`: 6.0 and 6.3 s of virtual time before, under 1 s now.
- **Not done.** The shard does not say whether a pin or a change has caused the refusal, so a lost commit is still sent three times. That costs the other
  writer two round trips, once per loss.

## What remains

Three waits still lead upwards, and end by a timeout or with a session; the design lists them. They were found by reading, and no test has closed a cycle through one.

[The loss of writes beside a slow node](bug-slow-node-loses-contended-writes.md) has another cause. Its workload has no mapping and no refusal before the expiry, and it still fails with this fix.
