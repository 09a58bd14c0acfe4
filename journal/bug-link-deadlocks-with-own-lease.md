# A link waited for the write lease that it held

**Since.** Registration was [removed](writer-registration-removed.md) in version 4, with the tests that asserted it.

- **Found by** an independent test of the fixes of writes.
- **Symptom.** One mount had a file open `O_RDWR` and linked it, while a mount in another region linked or renamed it. All calls on the file hung for good, without a fault.
- **Cause.** The reply to `LINK` can lower the kernel's size, so the daemon held the file's write lease through any recall, from before the transaction.
  Since [absent names recall registered writers](bug-torn-upload-takes-absent-name.md), that transaction queues for the same lease, behind the other region's request.
  A dump of the replicas' queues showed this cycle for every file. The first guess, a commit blocked by a cross-shard intent, was wrong: one shard suffices.
- **Fix.** No transaction runs under a size pin. The daemon links first, then takes the lease and reads the attributes for its reply again.
- **Rejected by reasoning.** Ignoring the session's own registration leaves the cycle when another session has one. Letting a holder pass the queue leaves its wait for the directory's right.
- **Elsewhere (read).** The other holders of a lease only read, or change the file under that lease, and request no other.
- **Test.** `mount/links_deadlock_with_writer`, also with `--mapped`.
- **Cost (reasoned).** One more read of attributes for a link of a file that is open `O_RDWR` on that mount. If the session ends then, `link` fails although the name exists, as after a lost reply.
