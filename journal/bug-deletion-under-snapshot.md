# Deletions under a snapshot exhausted the disks

- **Found by** an independent test of the nodes. A test of limits saw such a collection take a node from 0.9 to 3 GiB of memory. The bound on a command below should end that, but it was not measured again.
- **Symptom.** The files of a full volume with a snapshot were deleted. The disks reached 0 bytes, flushes failed, and apply stalled in all shards.
- **Cause.** Collection copied each row to the history, 128 inodes per command and without a check of space. The old rows go only by a compaction,
  which ran only for a shard that fitted in the free space. Truncations and attribute changes copy rows too.
- **Invariant.** Every writer of metadata has a `disk.Purpose`, which says what it leaves free. What remains is for logs, flushes, compactions and deleting snapshots.

| Writer | Fix |
|---|---|
| Collection | It estimates what each item copies. On a full disk the item stays queued, unless it frees more than it copies. A command copies about 1 MiB, and a node 32 MiB/s. |
| Clients' deletions, renames, truncations and attribute changes | With a snapshot, they are refused below three quarters of a reserve step. That counts unflushed writes as used, and the output of running compactions as free. |
| Compaction | It covers an eighth of a step at a time, so it needs no space for a whole shard. A full disk is checked each second. |

Apply and the stored format are unchanged.

Deletions under a snapshot cannot work without end: each name that is removed adds history rows, which only the snapshot's deletion frees.

| Rejected, by reasoning | Why |
|---|---|
| Stop all collection on a full disk | Files that are newer than the snapshot must free their space. |
| Make a client's change wait | It may wait for good, and would hold its stream. |
| Refuse only the changes that a snapshot covers | Only apply knows, and it would have to know before its first write. |

- **Test.** `data/deletion_under_snapshot_exhausts_disks`, now with 400 MiB and one small disk. It also removes attributes, and fails at the first write that
  lacks space. `TestCollectionCopiesNoRowsToTheHistoryOfAFullDisk`. Both original scripts passed once at full size, with at least 366 MiB free in their samples.
- **Cost** (reasoned). With a snapshot, collection reads each row twice, and collects at most 8,000 inline files of 4 KiB per second and node. While items stay
  queued, every pass reads them again.
