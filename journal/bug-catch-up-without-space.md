# A returning node had no space for its Raft snapshots

- **Found by** an independent test of the nodes.
- **Symptom.** A node of a full volume was stopped for 25 s. It never caught up, or exited.
- **Cause.** Short of space, the leader kept no log for it. It sent four snapshots at once, which were staged beside the old states without a check of space.
- **Invariant.** A snapshot reserves its size before it is staged, and never takes the space of the log.
- **Fix.** The header has the state's size. `stagingAccount` admits snapshots while they fit together. One that does not fit runs alone, and the replica deletes
  its old state first: it is then a replica with a lost state, which the protocol already handles. The chunk store and growing metadata leave the reserved space free.
  A short absence [needs no snapshot](bug-logs-for-hung-disk.md).
- **Why the deletion is safe.** `Node.ReleaseState` allows it only if the snapshot has a committed entry that this log lacks. A quorum without this replica then has
  everything up to that entry. The log and the vote stay.
- **Rejected, by reasoning.** One snapshot at a time, and nothing else: a shard is often larger than the reserve of 6 GiB. Refusing by the size in the header:
  Pebble's estimate includes deleted keys, so only an attempt that has run out of space refuses the next.
- **Test.** `data/restarted_node_has_no_space_for_snapshots`, now with one shard that is larger than the free space. `TestSnapshotsReplaceStatesThatLeaveNoSpaceForThem`
  adds a second shard and a power loss. The original passed once at full size.
- **Cost** (reasoned). Snapshots that do not fit together take turns. During such a transfer the group has two states instead of two and an outdated one.
