# An abandoned upload to a refilling group blocked its file during an outage (partly open)

- **Found by** an independent test of an upgrade under faults.
- **Symptom.** Europe failed while groups were swapped towards [colocation](bug-one-node-per-shard.md). A mount was later cut off during 256 overwrites. Reads of 3 to 11 of those files hung until europe returned, in 3 of 3 runs.
- **Cause.** The new store of a moved group acknowledges once its predecessor has answered, but refuses only after a refill from both other regions. Writers used the group, and recovery never got two refusals.
- **Fix.** Nodes report such groups. Writers prefer any group with space in which two working stores can refuse.
- **Rejected by reasoning.** Reporting them as unready: writers could not tell them from groups without a quorum. Undoing the swaps: two lost disks would lose data again, and a drain has the same gap.
- **Tests.** `TestWritersAvoidAGroupThatCannotRollBackAnUpload`. The script that found it needs the previous release, so CI does not run it.
- **Cost** (reasoned). During an outage, uploads use fewer groups, and may use groups that are not colocated.
- **Remains.** An upload that began before its writer knew of the failure, or that has no other group, can still block its file until the region returns. Nothing is lost.
  A store that has lost its disk cannot refuse, because it and the failed region may have acknowledged the chunk. After a move, the predecessor could; this was not tried.
  `region_loss_during_refill_blocks_file` is expected to fail.
