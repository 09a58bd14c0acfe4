# An emptied file could be refilled only by plain writes after a new session

- **Found by** an independent test of [the fix of interrupted overwrites](bug-partial-overwrite-in-full-tenant.md).
- **Symptom.** In a full tenant, `posix_fallocate`, appends of 2 MiB and writes through `/dev/fd` failed with `EDQUOT`, and the file stayed empty.
- **Cause.** Only the buffered writes of the truncating descriptor used the size of the ended reservation.
- **Invariant.** That size belongs to the file, as the shard's reservation did, while the descriptor is open.
- **Fix.** Writes, large appends and allocations all ask `getOrphanedSizeLocked`. An allocation within it has the fence of a buffered change, which the shard admits.
  A new daemon reopens the truncating descriptor as soon as another one can write the file. No rule of apply changes.
- **Test.** `operator/new_session_refuses_preallocated_overwrite`.
- **Cost.** One map lookup per writable open.
- **Limit,** by reading. A write that waits for its commit, as for a contended file or a nearly full volume, is still subject to the quota.
