# Snapshots: the cut and the retention of chunks

This entry is the design as `model/snapshot_cut.pml` and `model/snapshot_retention.pml` check it. `snapshot-implementation.md` has what building it added.
A name in capitals is a rule of a model: `go test ./model` removes it with `BREAK_<NAME>`, and requires a failed assertion.

## Problem

A snapshot covers the whole volume, whose shards have separate logs. It must hold every save that was acknowledged before the
command, never half of a rename, and no change without those that were acknowledged before it. Its chunks must stay while it is
kept, and no longer. Writes that a mount still buffers are not saves, and mounts take no part.

| Rejected | Why |
|---|---|
| A cut by wall clock time | Safety would depend on skew. |
| Independent cuts, or a token in Kivo's messages | Programs also communicate outside the volume. Without clocks, only a pause orders that. |
| Draining intents and uploads during the pause | One dead client would stall the volume. |
| Resolving live intents at the seal | It bypasses the release rule. |
| Pausing collection | Disks fill. |
| A list of chunks for each snapshot | Its cost grows with the volume. |

## Storage

Each shard has an *epoch*, and snapshot S ends epoch S. Inode, entry and extent rows store the epoch of their last write, where
absent means 0. Before apply replaces or deletes a row, it copies it to a history table if a kept snapshot S has
`birth ≤ S < current epoch`. A snapshot's *view* is a `kv.Reader`: its patch for the key, or else the row with `birth ≤ S < death`.
Patches hold the effects of work that was in progress at the cut.

## The cut

The control log holds each attempt as `creating`, `sealed`, `ready` or `deleting`, and its leader is the coordinator.
Numbers are never reused, and one attempt is `creating` at a time. Commands apply at least once, and at any later time.

| Step | Behavior | Rules |
|---|---|---|
| Allocate | A request gets a new number S. It never joins a running attempt, whose freeze may precede the caller's save. | `REQUEST_STARTS_A_NEW_ATTEMPT` |
| Freeze | A shard stores the highest number that it has seen, and freezes only for a higher one. It reports its prepared and its committed transaction records. A repeated freeze gets the same answer while that freeze lasts, and an error afterwards. | `FREEZE_APPLIES_ONCE`, `COMMITTED_RECORDS_ARE_REPORTED` |
| Frozen | Namespace operations are `Blocked`. Namespace commands get `EAGAIN` in `CommandResult.Errno`, so that `forgetOutcomes` sees a failure. Reads, locks, leases and upload confirmations continue. | `FREEZE_BLOCKS_WRITES`, `FREEZE_BLOCKS_PREPARES`, `FREEZE_BLOCKS_RESOLUTIONS`, `REFUSED_RESOLUTION_IS_A_FAILURE` |
| Timeout | A freeze ends after 12 `Renew` entries, about 1 s, or with the freeze of a later attempt. | |
| Seal | It is sent once all shards have answered, and lists the transactions that every participant reported. A committed record names no participants, so they come from a prepared one. The seal fails unless the shard is still frozen for S; a repeated one succeeds and changes nothing. It commits the listed intents in the view only, sets the epoch to S + 1, and ends the freeze. | `SEAL_FOLLOWS_ALL_FREEZES`, `COMMIT_NEEDS_ALL_REPORTS`, `SEAL_FAILS_AFTER_THE_TIMEOUT` |
| Sealed | The control log records that every seal succeeded. A new coordinator continues a `sealed` attempt, and deletes a `creating` one. | `READY_NEEDS_ALL_SEALS`, `NEW_COORDINATOR_ABANDONS_THE_ATTEMPT` |
| Rollback | The view includes pending Writes, because `close` returns before the confirmation is logged. When one is rolled back, its undo record is also applied to every kept snapshot that was sealed after that Write. | `ROLLBACK_PATCHES_EVERY_SNAPSHOT`, `ROLLBACK_MATCHES_WRITES_BY_INDEX` |
| Ready | No shard has a `QUEUE_UPLOADS` item from before its seal. Only the control log's `ready` allows reads. | `READY_WAITS_FOR_UPLOADS` |
| Delete | It ends a freeze for S, and raises the shard's highest number to S even if the shard has never seen S. The control log removes S after all shards have answered. | `DELETION_BARS_LATE_FREEZES` |

If every seal succeeds, each shard was frozen without interruption from before the first seal until its own. So all were frozen at one
instant, and the snapshot is what recovery would make of that instant. A timeout can fail an attempt, and cannot damage one.

## Retention

A chunk's record has its reference count, a birth and a death. The count is as today: it includes undo records and hidden extents.
A chunk is *needed* if its count is positive, or a kept snapshot lies in `[birth, death)`.

| Event | Behavior | Rules |
|---|---|---|
| First reference | Sets birth to the current epoch. The remainder of a cut extent does not. | `BIRTH_IS_SET_ONCE` |
| Release | Raises death to the epoch in which the extent left the file's content. For a Write that is the epoch of its entry, which the undo record and the `QUEUE_ERASED_RANGES` item store. For a rewrite or an orphan's removal it is the current epoch. | `CONFIRMATION_USES_THE_EPOCH_OF_THE_WRITE`, `ERASURE_USES_THE_EPOCH_OF_THE_WRITE`, `DEATH_NEVER_DECREASES` |
| Rollback | Releases the added extents without changing death. | `ROLLBACK_LEAVES_DEATH_UNCHANGED` |
| Count reaches 0 | A needed chunk enters a table of retained chunks, ordered by death. Any other enters `QUEUE_GARBAGE`. | |
| Sweep | Answers whether the chunk is needed. | `SWEEP_CHECKS_SNAPSHOTS` |
| Seal | S is kept from here on, although it is not ready. The epoch becomes S + 1, not the old epoch plus 1: this shard may have missed failed attempts. | `SNAPSHOT_RETAINS_FROM_ITS_SEAL`, `SEAL_SKIPS_FAILED_EPOCHS` |
| Delete | The first command makes S no longer kept. Later ones scan deaths from S + 1 through the next kept snapshot, or the current epoch, and queue the chunks that are not needed. A snapshot that is being deleted neither retains a chunk nor ends a scan. | `RETENTION_ENDS_BEFORE_THE_SCAN`, `SCAN_CHECKS_OLDER_SNAPSHOTS`, `SCAN_ENDS_AT_A_KEPT_SNAPSHOT` |

## What changed from the first design

The outline held: freeze and seal, the list of committed transactions, and one interval for each chunk. These details were wrong,
missing or ambiguous. Each was suspected from the code; the model then confirmed the failure and checked the correction.

| First design | Failure | Correction |
|---|---|---|
| No rule for a repeated freeze | A freeze times out, changes apply, and a duplicate freezes the shard again. The seal succeeds with outdated reports: half of a rename. | One freeze for each number |
| The coordinator retries like `runInEveryShard`, and its successor starts the step again | A sealed shard's intents are no longer those of the cut: half of a rename. | The state `sealed`; earlier attempts are deleted |
| Any replica that has S ready answers | One shard is sealed and another times out, so a part of a failed snapshot is readable. | Readiness is in the control log |
| No rule for commands after a deletion | A replaced coordinator's freeze and seal create a snapshot that nothing lists or deletes. | Deletion raises the highest number |
| The seal copies the undo table, and `rollBackWrites` runs on the view | It takes a position in the pending list. After a confirmation the live position names an earlier Write of the view, so an acknowledged save is undone. | Apply the live undo record of each Write. The seal copies nothing. |
| The seal raises the epoch | After a failed attempt, adding 1 leaves the epoch at or below S, and the chunks of S are collected. | The epoch becomes S + 1 |
| Death is the epoch in which the count reaches 0 | S retains what was overwritten or truncated before it, if the confirmation or the reclamation follows the seal. It also retains rolled-back chunks, which may have no copy, so the audit would report a loss. | Death is the Write's epoch, and a rollback sets none |
| (the obvious form of that correction) | Releases are not in epoch order. A late confirmation lowers death below a snapshot that reads another extent of the chunk, which is then deleted. | Death is a maximum |
| No rule for overlapping deletions | One scan skips a chunk for an older snapshot, whose own scan stops at the snapshot being deleted: a permanent leak. | Only kept snapshots count |

A wrong guess while modelling: at first no pending Write cut an extent. A rollback could then release with its Write's epoch, and that planted
mistake was not caught. It fails once a chained Write cuts an extent of a pending one across a seal, so the model now has that step.

These come from reading the code, and no model checks them:

- **Reservations are not listed.** They are prepared records in `tableIntents` with one participant, so they satisfy "every participant reported".
  `resolve` never passes one to `commitIntent`, which would panic if the reserved name exists. The seal must not either.
- **Work on a view writes only inode, entry and extent patches.** `commitIntent` and `revertContent` also change chunk counts, queues and
  usage, and call the observer. A view has no key locks, and its inodes may still list pending Writes, which readers ignore.
- **Rewrites are not postponed for snapshots.** The first design did that to save space. But each new snapshot covers every live chunk, so under
  a schedule the rewrite would never run, and the bound on a file's space would be lost.
- **`IsChunkReferenced` becomes two functions.** The sweep and fsck's probe ask whether a chunk is needed. `rewriteFile` must keep asking for the count,
  or it retries until the snapshots are deleted. The audit and `VisitReferencedChunks` add the retained table, and not the history rows: a hidden
  extent of a view may name a collected chunk. A backup must likewise read extents through the file's layers.
- **The timeout wakes parked operations**, as the seal does.

## Evidence

Both searches are exhaustive. With their planted mistakes they took 26 s of processor time, compilation included, in one run on a busy machine.

| Model | Scope | States | Planted mistakes, all caught |
|---|---|---|---|
| `snapshot_cut` | 2 shards; one attempt between two others; a rename in every stage; two chained uploads and an inline Write | 959,581 | 16 |
| `snapshot_retention` | One chunk in 2 extents; any number of Writes, 2 of them pending; 3 snapshots | 705,222 | 11 |

## What the models omit

- Raft, leases and the release rule. Each shard is one sequential log, and an operation is acknowledged no earlier than it applies.
- Rows, the history table, patches as stored keys, and `diff`. A view is a set of changes or of ranges. History rows are deleted by the same scan as chunks.
- Transactions with more than two participants, several transactions at once, and batches. Recovery is reduced to the outcomes that `transaction.pml` allows.
- Time. Nothing shows that an attempt succeeds, or how long the pause is. "Eventually deleted" is checked as: with no pending Write,
  erased range or scan left, every chunk that nothing reads is in the garbage queue. That those queues drain is assumed.
- The cut deletes only an attempt that is `creating`, on a volume without changes. Readers of a snapshot that is being deleted are not modelled;
  they must get an error, never other data.
- Orphans count as content until they are removed. So a snapshot retains files that were open, or unlinked about 10 s before it or less, although no path reaches them.
- Clones. A new reference to a retained chunk would break the single interval, and needs its own rule.
- Chunk stores, repair, the upgrade to a cluster version with snapshots, and shards that are added during an attempt.
- The two models are not composed. Retention assumes the cut's rollback rule.
