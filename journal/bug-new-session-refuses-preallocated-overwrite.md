# An emptied file could be refilled only by plain writes after a new session

- **Found by** an independent test of [the fix of interrupted overwrites](bug-partial-overwrite-in-full-tenant.md).
- **Symptom.** In a full tenant, `posix_fallocate`, appends of 2 MiB and writes through `/dev/fd` failed with `EDQUOT`, and the file stayed empty.
- **Cause.** Only the buffered writes of the truncating descriptor used the size of the ended reservation.
- **Invariant.** That size belongs to the file, as the shard's reservation did, while the descriptor is open.
- **Fix.** Writes, large appends and allocations all ask `getOrphanedSizeLocked`. An allocation within it has the fence of a buffered change, which the shard admits.
  A new daemon reopens the truncating descriptor as soon as another one can write the file. No rule of apply changes.
- **Test.** `operator/new_session_ends_overwrite_reservation`, into which its script was merged.
- **Cost.** One map lookup per writable open.
- **Since.** [Refill ranges](refill-ranges.md) have replaced this fix, which missed the writes that wait for their commits.
