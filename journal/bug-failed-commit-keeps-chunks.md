# A failed copy kept its space

- **Found by** a developer's measurement of [partial files](bug-partial-file-after-sigkill.md).
- **Symptom.** After a copy had failed with `ENOSPC`, a much smaller one failed too, for 50 to 80 s, on an empty volume.
- **Cause.** A large commit stores its chunks before any `Write` names them. After its failure only the sweep found them, and no upload knew to wait for it.
- **Fix.** *Whoever knows that a chunk will never be referenced gives it to collection.* Every failed commit passes through `finishLocked`, which sends a `Write` with `abandoned_chunks`.
  Apply makes a chunk garbage only if it is the session's and has no record, and its tombstone then refuses a late reference. So the operation cannot take a chunk from a file, whatever the client believes.
- **Cost.** A rule of cluster version 5, and one log entry for a failed commit that has stored something.
- **Remains.** The chunks of a client that is killed or loses its session, and of a failed `CreateFiles`, still wait for the sweep. [Shares still ignore capacity](bug-full-nodes-of-two-regions.md):
  using the rest of two large nodes whose partners are full needs groups that are not colocated with a shard, or shards that move by capacity. That was not attempted.
- **Tests.** `regression/data/failed_copy_keeps_its_space.py` and `TestOnlyUnreferencedChunksOfTheSessionAreAbandoned`.
