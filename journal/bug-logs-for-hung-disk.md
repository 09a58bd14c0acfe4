# Logs kept for a hung disk filled the leader's

- **Found by** an independent test of the nodes.
- **Symptom.** One region's disk hung. The leader's log grew to 1.6 GiB of its 2 GiB, and an empty volume returned `ENOSPC` in every region.
- **Cause.** The [earlier fix](bug-logs-fill-disk.md) exempted connected replicas, for each of which every group kept up to 2 GiB.
- **Invariant.** The logs of all groups have one budget: what `disk.PurposeSpareCopy` leaves, and at least a quarter of a reserve step.
- **Fix.** `Node.TruncateLogs` sees all groups. Over budget, a group keeps entries only for replicas that are within an equal share. While space is
  short both stores are also flushed by the bytes written, because only flushed entries can be truncated.
- **Rejected, by reasoning.** No log for others while space is short, as before for a replica that was down: a restart of 25 s on a full volume then
  cost a transfer of [every state](bug-catch-up-without-space.md). A fixed share per group: one busy shard could not outlast its own snapshot.
- **Test.** `consensus/logs_for_down_region_fill_disk` now hangs the disk first and then kills the node; it replaces `data/logs_for_hung_disk_fill_leader`.
  Its writers retry after `ENOSPC` instead of stopping. `TestLogsForAHungFollowerStayWithinTheirSpace` checks both bounds. The original passed once at full size.
- **Cost** (reasoned). While space is short, a replica that is more than its share behind needs a snapshot.
