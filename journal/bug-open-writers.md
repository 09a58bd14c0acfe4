# Recovery with many open writers was quadratic

An independent test at the mount's limits kept 100,000 files open for writing through a partition of 13 s. A rename returned 76 s after the heal.

- **Cause.** Settling each file with lost writes copied the whole file table, to find that file's readers. `markLostWrites` did so too.
- **Invariant.** Settling a file visits only its own descriptors.
- **Fix.** The file table links the open files of each inode.
- **Tests.** `stress/open_writers_delay_recovery` at full size, and `TestListFilesReturnsTheOpenFilesOfOneInode`.

**Still open.** With 70,000 idle write-only files in one shard, each lock takes seconds: `stress/open_writers_delay_every_lock`. The inferred cause is that only readers' leases
are pinned, so these evict each other and `refreshAfterLock` fetches them again.
