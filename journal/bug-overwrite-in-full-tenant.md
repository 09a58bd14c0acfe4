# An overwrite in a full tenant emptied the file

- **Found by** an independent test of the operator's tools.
- **Symptom.** With the limit below the usage, `cp NEW OLD` of the same size failed with `EDQUOT`, and left the file empty or partial.
- **Cause.** The truncation committed alone and freed the file's quota. The data was then growth, which a full tenant refuses.
- **Fix.** A descriptor's truncation to 0 stores a reservation in the inode, which keeps the previous size charged. It ends when the file has that size again,
  at the descriptor's release, or at the session's fence. The client buffers up to that size without an allowance.
- **Rejected.** Keeping the truncation buffered until the data comes: a shell closes its first descriptor before the program writes, which commits it.
  A credit in the client alone: a tenant could empty a file, use the space elsewhere and refill the file, any number of times. An expiry: `dump > file` can start slowly.
- **Failed on the way.** Nothing awaits the end of a reservation, so another client's write overtook it and was refused. A shard with reservations now refuses only after
  [a new maximum](bug-freed-quota-is-refused.md), which takes two more commits. That is a margin, and no order: the kernel's release is asynchronous too.
- **Tests.** `operator/overwrite_in_full_tenant_empties_file`, `TestOverwriteKeepsItsQuotaUntilRelease`, `TestReservationEndsWithItsSession`.
- **Cost.** In a tenant, an overwrite that shrinks its file or takes several commits has one more log entry, which no call awaits. An emptied file frees nothing while its descriptor is open.
  Until the upgrade is finalized only the client's credit applies, so the usage can exceed the limit by the emptied files.
