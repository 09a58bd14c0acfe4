# A partial or interrupted overwrite in a full tenant lost bytes

- **Found by** an independent test of [the fix of overwrites](bug-overwrite-in-full-tenant.md).
- **Symptom.** `dd seek=1` removed a file's tail and then failed with `EDQUOT`. So did `dump > file` if the daemon restarted or the session ended before its writes.
- **Cause.** Only a truncation to 0 reserved the quota, and the reservation ended with its session, which the descriptor outlives.
- **Invariant.** A descriptor that starts by removing bytes can write that many again, for as long as it is open.
- **Fix.** Any shrinking truncation before the descriptor's first write reserves. The descriptor remembers the previous size, and the mount copies that to its slot for the next daemon.
  In a later session it buffers up to that size without an allowance, which the shard always admits. No rule of apply changes.
- **Rejected,** by reasoning. Keeping a reservation past the fence: a dead mount would hold the quota for good. Reserving again in the new session: others may have taken the space.
  Reserving for every truncation: a database that shrinks its file would free nothing until it exits, which the control of `operator/buffered_shrink_frees_no_quota` forbids.
- **Left open,** and [fixed later](refill-ranges.md). A truncation after the descriptor's own writes kept no quota. Up to the next write, its calls equal those of that database.
- **Tests.** `operator/partial_overwrite_in_full_tenant_loses_tail`, `operator/new_session_ends_overwrite_reservation`, also with `--partition`.
- **Cost.** One atomic store per write of a mount, and 8 bytes per slot. In a tenant, `truncate -s` to a lower size has one more log entry, which no call awaits.
  After a session's end the usage can exceed the limit by the files that were being overwritten. By reading, a tenant's certificate waits if that exceeds the overdraft of 4 GiB.
