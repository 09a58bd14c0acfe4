# A partition lost the locks beyond a count

- **Found by** an independent test of the system's fixed bounds.
- **Symptom.** Three mounts held 69,000 locks in one shard, and were cut off for 16 s. About 3,470 locks were lost although nobody took them, and their mount refused every change.
- **Cause.** A ring of 65,536 abandoned holders overwrote ones that were seconds old. The bound of 1,024 abandoned holders per file had the same flaw.
- **Fix.** Invariant: no count drops a lock whose session has just ended. Cluster version 5 has no ring: an abandoned holder lasts until it is reclaimed, taken, or its inode is deleted,
  so their number is bounded by the files. Only readers accumulate on one file. Each lock of that file decodes them, so those beyond 1,024 are still dropped, but only after 10 min.
- **Test.** `TestEveryAbandonedLockCanBeReclaimed` and `TestOnlyOldAbandonedReadersAreDropped` in `shardstate/lock`. They exceed the real bounds in memory, where mounts need minutes.
- **Cost** (counted in the code). A purge writes two keys fewer per lock. A file keeps about 50 bytes for each dead holder, and is not locked locally until an exclusive lock has erased them.
